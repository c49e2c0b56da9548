# A timeout in the leader's queue was answered `unknown`

Found by a model testing the core: with paused workers, 57 of 68 writes that never entered the log got `unknown`.

**Cause.** The forwarder closed a superseded attempt only if all its commands were refused, and the gateway puts one
principal's concurrent writes into one attempt.

**Fix.** The forwarder records the refusals of a superseded attempt for each command.

**Test.** `Outage.QueueTimeoutIsRefusedBesideAdmittedCommand`.
