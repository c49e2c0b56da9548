# Daemons that hung but sent beacons stayed up

**Found by** a model checking the fixes for partitions.

**Symptom.** Daemons hung while their library kept sending beacons. If they were on half of the hosts, or on two hosts that only
one rack reported, they stayed up forever with `mark_down_blocked`. Release 0.4 marked them down.

**Cause.** [Reporters that may be cut off](healthy-side-marked-down.md) were doubted until the target fell silent or reported
them. A hung daemon does neither.

**Fix.** A host that reports exactly half of the hosts is believed after 2 s if its whole half reports the target, unless that
half is one other rack or its racks are suspect themselves. Any other doubt ends once a report has been repeated for 70 s, if
nobody reports its sender or most of the sender's rack, and no isolated daemon of that rack reports the same target.

**Why not 2 s everywhere.** Until the healthy side of a partition reports, it sends only beacons, exactly as hung daemons do. Any
rule that marks these down after some time marks a healthy side down whose reports are later than that. The partition tests
require 60 s.

**Failed attempt.** With the timeout for every reporter, one rack of three marked both others down after 70 s, which
`RackThatReportsMostRacksMarksOnlySilentDaemonsDown` forbids. A rack or host that reports two thirds of the hosts therefore stays
doubted, and that many hung daemons stay up. From 70% of the weight, the guard on mark-downs holds them anyway.

**Cost.** Not on the commit or delivery path. Healthy daemons go down if they are under two thirds of the hosts, and an isolated
rack reports them for 70 s before anyone reports it. Of 15,822 simulated faults, the 59 with hung daemons that stayed up became
right, and the timeout made none wrong.

**Tests.** `HungHalfTest`, `DoubtedReporterTest` and `UnreportedIsolatedHostsTest` in `partition_test.cc`, and
`test_half_of_the_hosts_go_down_although_they_send_beacons`. `HungMajorityTest` is expected to fail.
