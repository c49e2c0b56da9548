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

A report from the target's own rack counts after 2 s again, because no loss of a rack's network explains it. The exceptions are a
host that reports over 70% of the hosts, which the guard on mark-downs would not follow either, and one that status reports show to
be cut off. It also [needs a second credible host](one-report-within-a-rack-confirmed-an-isolated-rack.md).

**Why not 2 s everywhere.** Two promises apply: a daemon that two hosts report goes down after 2 s, and the loss of a rack's network
marks no other daemon down. Let all reporters be in the racks R, and let them report the set S of their peers outside R.

- In run 1, the daemons of S stop answering their peers at time 0. Their libraries keep running.
- In run 2, R loses its network at time 0, and the heartbeat timeout of S is T longer than that of R.

R observes the same in both runs, and sends the same notices. So does S, until it reports R or omits a status report. The controller
is a function of those notices. If T exceeds 2 s and no status report is overdue, the first promise requires a mark-down that the
second forbids. A mark-down of healthy daemons is the worse error, so the controller waits:

- Status reports may be 5 s apart and one may be lost, so the runs differ 11 s after the last.
- If S sends none, or its hang does not stop them, the runs differ only after T. The partition tests require T = 60 s.

The same holds if R has reported only some of its peers, because the others may follow. Of 5,953 simulated hangs without status
reports, 784 take over 2 s. In 713 the reports are exactly those of run 2, and in 44 a subset. In the other 27 the racks of the hung
hosts have reporters too, so only a partition together with another fault would explain the reports. With a status report each
second, the counts are 27, 1 and 22.

**Why the doubt ends.** If S never reports R, because it probes nobody, the two runs never differ. Any timeout then marks healthy
daemons down in run 2, and without one the hung daemons of run 1 stay up forever, which was this bug. `UnreportedRackTest` is the
expected failure, after 70 s and after 4 beacon timeouts.

**Attempts to narrow the doubt further.** Each marked healthy daemons down after the loss of racks' networks, in 18,117 simulated faults:

| Attempt | New wrong outcomes |
| --- | --- |
| Believing a host that reports up to 70% of the hosts, also about other racks | 1 |
| Believing a sole reporting rack that has working links, after 2 s | 3, with reports spread over 6 s |
| Believing any reporter with working links, after 10 s | 1 or 2, with links that are not probed or not in status reports |
| Skipping release 0.4's wait of 10 s if an unsuspected rack reports the target too | 13, with reports spread over 6 s |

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
again, as in release 0.4, unless status reports show that they are cut off: 1 or 2 of 6,044 simulated faults. Two isolated hosts are
also believed about their own rack, as in release 0.4: 11 of 18,117 with reports spread over 6 s. Peers within a rack make it
possible within 1 s too.

**Tests.** `HungHalfTest`, `DoubtedReporterTest` and `UnreportedIsolatedHostsTest` in `partition_test.cc`, and
`test_half_of_the_hosts_go_down_although_they_send_beacons`. `PeerEvidenceTest`, `HungMajorityTest`, and the
`NewLeader...` and `TwoOfFiveHosts...` tests of `liveness_tracker_test.cc`. `HungDaemonsGoDownWithinThirtySeconds` and
`HungDaemonsGoDown` send no status reports, and are expected to fail.
