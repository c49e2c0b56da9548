# Daemons that hung but sent beacons stayed up

**Found by** a model checking the fixes for partitions.

**Symptom.** Daemons hung while their library kept sending beacons. If they were on half of the hosts, or on two hosts that only
one rack reported, they stayed up forever with `mark_down_blocked`. Release 0.4 marked them down.

**Cause.** [Reporters that may be cut off](healthy-side-marked-down.md) were doubted until the target fell silent or reported
them. A hung daemon does neither.

**Fix.** A host that reports exactly half of the hosts is believed after 2 s if its whole half reports the target, unless that
half is one other rack or its racks are suspect themselves. Any other doubt ends once a report has been repeated for 70 s, if
nobody reports its sender or most of the sender's rack, and no isolated daemon of that rack reports the same target.

That left 70 s where 2 s are promised. The library sends the beacons, but the application sends the status reports, at least
every 5 s. A daemon now counts as silent if it has answered four beacon requests since its last report, and two of its longest
intervals and 1 s have passed. Until a leader has seen 10 s of reports, it assumes 5 s. This needs no change to the library or
the protocol. Reports against a silent daemon also skip the 10 s that a rack waits which reports most racks. Three doubts became
narrower:

- A rack that alone reports two hosts is doubted only if half of its hosts report.
- No doubt outlasts 4 beacon timeouts.
- A new leader asks daemons from which it has had no notice, and ends the doubt after 3 s without an answer.

Object store daemons, with every thread but the library's stopped, went down 4.0 s after the fault, of which their peers took
1.5 s or more to report them. Before, they were up after 20 s. One rack of two that died with the leader went down after 4.1 s
instead of 13.6 s.

**Why not 2 s everywhere.** Take a daemon that answers no peer, but never sent status reports or keeps sending them. Take a healthy
one whose reporters are cut off, and whose heartbeat timeout is T longer than theirs. For T, the leader receives the same notices
in both runs, so it decides the same: it marks the healthy daemon down, or keeps the hung one up. The first is a wrong answer, so
the controller waits. The partition tests require T = 60 s.

**Rejected.** Believing a host that still has an unreported peer in another rack made 3 of 6,044 simulated faults wrong, because
its reports were spread over 6 s. Calls of `get_serving_map` show no progress, because an idle daemon makes none. A TCP connection
by the library to the peer's address would also succeed through a proxy that drops the traffic.

**Failed attempt.** With the timeout for every reporter, one rack of three marked both others down after 70 s, which
`RackThatReportsMostRacksMarksOnlySilentDaemonsDown` forbids. A rack or host that reports two thirds of the hosts therefore stays
doubted for 4 beacon timeouts. From 70% of the weight, the guard on mark-downs holds them anyway.

**Cost.** Not on the commit or delivery path. Healthy daemons go down if they are under two thirds of the hosts, and an isolated
rack reports them for 70 s before anyone reports it. Of 15,822 simulated faults, the 59 with hung daemons that stayed up became
right, and the timeout made none wrong. They also go down if nobody reports that rack for 4 beacon timeouts, or if their
status reports stop while their own failure reports are late. Two isolated hosts of a rack of five or more are believed after 2 s
again, as in release 0.4, unless status reports show that they are cut off: 1 or 2 of 6,044 simulated faults.

**Tests.** `HungHalfTest`, `DoubtedReporterTest` and `UnreportedIsolatedHostsTest` in `partition_test.cc`, and
`test_half_of_the_hosts_go_down_although_they_send_beacons`. `PeerEvidenceTest`, `HungMajorityTest`, and the
`NewLeader...` and `TwoOfFiveHosts...` tests of `liveness_tracker_test.cc`. `HungDaemonsGoDownWithinThirtySeconds` and
`HungDaemonsGoDown` send no status reports, and are expected to fail.
