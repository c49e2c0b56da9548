# A lookup acknowledged a removal while a quorum needed the member

**Found by.** A model testing the core.

**Symptom.** Of four members, the leader was removed and hung before it proposed the new configuration. `GET /v1/commands/ID` answered `applied`. After
that member and one other had failed, two of the remaining three formed no quorum.

**Cause.** Only the leader's reply waited for the configuration. A lookup returned the recorded result at once.

**Fix.** The replica answers the lookup of an applied removal with the retryable `unavailable` under the condition that delays the leader's reply.

**Cost.** The lookup of an earlier removal fails too during that interval, which normally lasts one commit. The audit trail still lists the command, as history.

**Test.** `test_lookup_acknowledges_no_removal_while_a_quorum_needs_the_member` in `tests/integration/consensus/test_removal_acknowledgement.py`.
