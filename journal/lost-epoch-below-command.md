# `lost_epoch` was below the epoch of `daemon.mark_lost`

**Found by.** A model testing the core under concurrent writes.

**Symptom.** After about 2 of 150 batches of `mark_down` and `mark_lost`, `lost_epoch` was an epoch in which the daemon was
up. Its peers would never have counted it as lost for its last interval.

**Cause.** The module receives the earliest epoch that can hold its writes. The leader could seal that epoch for earlier
commands, except before an entry of the controller.

**Fix.** The leader also postpones the seal for a body that may contain `daemon.mark_lost`. The command is no single-epoch
submission, which would bypass the admission queue and the fault budget. No format changes. If the epoch is sealed
anyway, at its limit of 16 MiB or by an earlier leader, the command is rejected with the retryable `epoch_full`.

An upgraded member forwards no such command to a leader of the previous release, and takes over the leadership first, as it does
for [`undo`](undo-was-inexact.md). A single-epoch submission, which 0.4 honors, was rejected: any writer could evade the
fault budget with a name that matches the patterns.

**Open.** If the answering member and the leader both run 0.4, only code of 0.4 orders the command, seals the epoch and
computes the result. An upgraded follower must report that same result, and sees the seal only afterwards.

**Cost.** The leader searches each body for four patterns. A match delays a seal until its result, and may get
`epoch_full` although it is another command. During an upgrade, it may cause a change of leader, or get 503 until that is done.

**Tests.** `tests/simulation/scenarios/exact_epoch_test.cc`, and `tests/integration/test_lost_epoch.py`, which has the expected failure.

An independent model sent it among fences while mixed clusters changed their leader, and found one outcome for each request. It
showed that a leader of 0.4 that inherits the command from one of 0.5 still seals early, which has an expected failure too.
