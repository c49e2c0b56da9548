# An idle cluster kept the timeouts of slow disks

**Found by** a model testing the [timeouts of slow disks](slow-disks-refused-concurrent-writes.md).

**Symptom.** Five members had an fsync of 3 s, and then fast disks for 30 s without a write. When three disks stalled, the leader accepted
writes for 20 s, and each got 504 after 18 s. Before the margin existed, it took 10 s and 8 s, and with writes on the fast disks
it takes 4 s and 8 s. No write was lost.

**Cause.** Only a vote measures a disk, so `steady_sync_ms` kept its value while the cluster was idle.

**Fix.** While the margin is above 0, the leader proposes an empty entry after 10 s without a write. One fast vote ends the margin, and
with it the probes. An expiry was rejected: it would again refuse the first removal on an idle cluster whose disks are still slow.

**Cost.** While a majority's disks stay slow, a write to an idle cluster may wait for a probe's vote before its own. Fast disks get no probes.
A stall within 10 s of the last slow vote is still reported late, as is one of disks that are still slow.

**Tests.** `WriteIsRefusedAfterAStallOfDisksThatHadRecovered`, `ProbesEndOnceTheDisksHaveRecovered` and
`CommandsApplyDuringTheProbesOfAnIdleCluster` in `tests/simulation/scenarios/slow_disks_test.cc`.
