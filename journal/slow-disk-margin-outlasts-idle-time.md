# An idle cluster keeps the timeouts of slow disks

Status: open. Found by a model testing the [timeouts of slow disks](slow-disks-refused-concurrent-writes.md).

Five members had an fsync of 3 s, and then fast disks for 30 s without a write. When three disks stalled, the leader accepted
writes for 20 s, and each got 504 after 18 s. Before the margin existed, it took 10 s and 8 s, and with writes on the fast disks
it takes 4 s and 8 s. No write was lost. A majority that crashes or pauses is noticed as early as otherwise.

Only a vote measures a disk, so `steady_sync_ms` keeps its value while the cluster is idle. An expiry would again
refuse the first removal on an idle cluster whose disks are still slow.

**Failed attempt.** While the margin was above 0, the leader proposed an empty entry after 10 s without a write. A model reviewing
that change gave three of five members an fsync of 1.5 s. A fast follower's vote for the probe raised the leader's read index, so
every read barrier waited for the slow majority and timed out. Without any write, `/readyz` answered 503 in 21 of 206 samples, against
none before. That is worse than a late report of a stall, so the change was reverted. A local sync without a log entry was not tried.

The expected failure is `SlowDisks.WriteIsRefusedAfterAStallOfDisksThatHadRecovered`.
