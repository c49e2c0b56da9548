# `lost_epoch` was below the epoch of `daemon.mark_lost`

**Found by.** A model testing the core under concurrent writes.

**Symptom.** After about 2 of 150 batches of `mark_down` and `mark_lost`, `lost_epoch` was an epoch in which the daemon was
up. Its peers would never have counted it as lost for its last interval.

**Cause.** The module receives the earliest epoch that can hold its writes. The leader could seal that epoch for earlier
commands, except before an entry of the controller.

**Fix.** The leader also postpones the seal for a body that may contain `daemon.mark_lost`. The command is no single-epoch
submission, which would bypass the admission queue and the fault budget. No format changes. If the epoch is sealed
anyway, at its limit of 16 MiB or by an earlier leader, the command is rejected with the retryable `epoch_full`.

**Open.** A leader of 0.4 still applies the command in a later epoch. It runs the module of 0.4, so no new code is involved.

**Cost.** The leader searches each body for four patterns. A match delays a seal until its result, and may get
`epoch_full` although it is another command.

**Tests.** `tests/simulation/scenarios/exact_epoch_test.cc`, and `tests/integration/test_lost_epoch.py`, which has the expected failure.
