# `lost_epoch` was below the epoch of `daemon.mark_lost`

**Found by.** A model testing the core under concurrent writes.

**Symptom.** After about 2 of 150 batches of `mark_down` and `mark_lost`, `lost_epoch` was an epoch in which the daemon was
up. Its peers would never have counted it as lost for its last interval.

**Cause.** The module receives the earliest epoch that can hold its writes. The leader could seal that epoch for earlier
commands, except before an entry of the controller.

**Fix.** The leader also postpones the seal for a body that may contain `daemon.mark_lost`. The command is no single-epoch
submission, which would bypass the admission queue and the fault budget. No format changes. The value can still be too low
under a leader of 0.4, or if the commands before it fill the epoch's 16 MiB.

**Cost.** The leader searches each body for four patterns. A match delays a seal until its result.

**Test.** `tests/simulation/scenarios/exact_epoch_test.cc`.
