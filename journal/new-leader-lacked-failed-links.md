# A new leader marked the only peer of an isolated rack down

**Found by** a model fixing [partitions with few peers](pool-peers-marked-down.md).

**Symptom.** A rack whose peers were all on one host lost its uplink before an election. The new leader marked that host down.

**Cause.** A status report omits the peers that its sender cannot reach, so the leader knew no link of that rack. It also decided
after 2 s, before the first status reports.

**Fix.** A failure report counts as a failed link of each of its two daemons that
[reports a PG that is not clean](rack-without-pgs-counted-as-cut-off.md). For its first 6 s, a leader
does not decide between a daemon and the only rack that reports it, if they report each other. Of 18,117 simulated faults just
before an election, those that mark a healthy daemon down fell from 52 to 28. With an earlier election it is 26.

**Cost.** Such a mark-down takes up to 4 s longer after an election.

**Tests.** `PeerEvidenceTest.NewLeader...` in `partition_test.cc`.
