# An outage between a command's timestamp and its commit

Found by a model testing the core. A command has the time of its proposal, and a later leader may commit it after any time.

## A fence lost its TTL

A fence of 15 s that was open during an outage was in the map for 1 s. The entry now has `ttl_seconds`, which must also have
passed since its commit. At first each controller remembered the arrival, which a restart or a snapshot erased.

The leader's controller now sends `blocklist.confirm` once it sees new entries. That command's timestamp follows their commit,
and one unpublished record keeps it for up to 64 ranges of versions. Merging the two ranges with the closest delays keeps it bounded.
If the command is rejected, as after a rollback, the TTL counts from the controller's first sight of the newest
entry. A repeated `blocklist.add` with a shorter TTL and a later `expires_at_ms` had the same gap, and now keeps the remainder.

| Option | Why not |
| --- | --- |
| Restart the TTL when a controller starts | Frequent restarts keep a long fence forever |
| Write the commit time into the entry | A second epoch for each fence, and its new version fails `if_version` and `undo` |

Cost: at most one command per second while fences with a TTL are added, and no epoch. The controller also follows the system
section. If an outage starts between a fence and its confirmation, the TTL starts again after it.

Before the finalization of 0.5, a fence of 8 s still lasted 1.2 s, as a model testing this fix found. The module of 0.4 stores no
TTL. While it is active, a new leader therefore imposes `stale_evidence` on an inherited command that may add a fence with a TTL.
The request id stays free, and the gateway or the caller's retry proposes the fence with a new timestamp. The cost is one more
commit, and that such a fence with the outcome `unknown` is not applied unless it is retried.

Still open before the finalization: a leader of 0.4, which alone decides the result and the expiry; a result that a member had
accepted before the outage, which a new leader must adopt (see below); a stall within one ballot, up to the result timeout; and the
module of 0.2, whose members would bind the request id. Letting the controller restart the TTL of such entries was rejected: it
cannot tell a delayed one, so each change of leader in the upgrade would extend every fence by its whole TTL.
`test_fence_ttl.py` has the expected failure.

A delayed repetition with an earlier `expires_at_ms` starts no TTL, because it must make no version. The entry has then been in
force from before that request until its TTL after the proposal.

Tests: `test_fence_ttl.py`, `DelayedFenceTest` and `AccessTest.DelayedFenceKeepsItsTtl…`.

## A guarded command was applied with old evidence

An unforced `daemon.replace` was applied 40 s after its check. A leader now imposes `stale_evidence` on an inherited command
without a result once its deadline has passed. Test: `Outage.InheritedCommandWithExpiredEvidenceIsRejected`.

Still open: a result that a member had accepted before the outage. A new leader that finds it in phase 1 cannot always tell
whether a majority had accepted it, and so whether it was acknowledged and published. It must adopt it. A second round that
confirms the age has the same window after its own proposal.

`test_member_store.py` asserted that the controller maps no `system` section. It now requires exactly all four for it, and three for a relay.

An independent model killed and paused the leaders of mixed clusters during 31,000 fences, with retries and cancellations. Each
request had one outcome and no result diverged. A restart with 480 inherited fences with a TTL took 2.1 s instead of 1.3 s.
