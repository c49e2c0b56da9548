# Equally slow disks refused concurrent writes

**Found by.** A model comparing slow disks with release 0.4.

**Symptom.** With an fsync of 1.2 s on every member, six writers got 16 results and 844 times `no_quorum`. Release 0.4 refused
none. A removal took 12 s instead of 1.2 s.

**Cause.** A vote takes [two fsyncs](unsynced-progress-mark.md), and three limits assumed one: 2 s for a seal, 2 s for a voter's
sync, and 1.5 s for the leader's lag. A removal waited for two probes, its own vote, and two files in sequence.

**Fix.** The first two limits grow with the disk's previous sync, and the third with the majority's commit latency. A fast disk
that stalls is therefore noticed as early as before, and reads are still stale after 2 s. The leader has one probe in progress,
and `tokens.bin` and `revocations.bin` are written concurrently.

**Cost.** A disk that stalls after a slow sync is noticed later: by its member within 5 s, and by the leader within 10 s. A write
still takes two fsyncs, so the slowest disks that avoid every timeout are faster than in 0.4.

**Test.** `SteadilySlowDisks*` and `RemovalNeedsOneProbe` in `tests/simulation/scenarios/stalled_disk_test.cc`.

**Slower disks.** With an fsync of 2 s, a removal still got 503, and six writers got 37 results and 104 times `no_quorum`. Release
0.4 refused none. A write waits for the vote in progress and for its own, so for four fsyncs, and the limits of a probe (4 s), a seal
(5 s) and a reply (8 s) were fixed. Each member's status now has the shorter of its last two syncs. Those limits, that of a stalled
voter and that of `tokens.bin` grow by twice the time by which the fastest majority exceeds 1 s, up to 12 s. A slow leader may lag
by 7.5 s instead of 4.5 s. The writers then got 41 results and one 504, and the removal applied in 13 s. With an fsync of 3 s, every
write applied after the first 20 s. An outage that follows such syncs is reported up to 12 s later.

**Still open.** The first two slow syncs cannot be told from a stall, after which writes must be refused. Members of 0.4 report no
duration, and an fsync above 3.5 s exceeds the limit. `tests/simulation/scenarios/slow_disks_test.cc` has the tests, and expected
failures for the first and the last case.

An independent model killed, paused and stalled members after an fsync of 3 s, and saw no lost write, no wrongly fresh answer and no
margin from one slow member. It found that the margin [outlasts the slow disks](slow-disk-margin-outlasts-idle-time.md) in an idle cluster.
