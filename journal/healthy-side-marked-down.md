# The healthy side of a partition was marked down

**Found by** a model testing storage daemons.

**Symptom.** When one of two racks lost its switch, the other went down if its name sorted first. With five racks, twelve
healthy daemons went down if the isolated rack reported them 12 s before they reported it.

**Cause.** Two equally reported racks were compared only by size and name, although the hosts of the failed one also
reported each other. The reports of a rack that reports most racks merely waited 10 s for contradicting ones, and a rack of
two or a pair of hosts waited only 2 s.

**Fix.** In a tie, the rack whose hosts both report and are reported by each other goes down. Either direction alone would
also match a healthy rack with one dead or one faulty host.

A longer wait was rejected: no delay tells a late report from a missing one. What tells a dead majority from an isolated
minority is that the dead are silent. A daemon that only suspect racks or hosts report is therefore sent beacon requests, and
stays up while it answers. Where both sides are suspect, as with two racks of four, they are compared once the target's side
has reported for 4 s, because the first of its reports make a false tie. A daemon that cannot be asked
is silent only after a missed beacon, so such reports last 16 s even if they are not repeated.

**Cost.** Not on the commit or delivery path. The death of half the racks, or of one rack of two, is committed after 3 s at
the earliest. If as many daemons hang, keep sending beacons and report nobody, only their
[status reports](hung-daemons-stayed-up.md) tell that from an isolated reporter. Two racks that lose only the link between them remain
symmetric, and the smaller goes down.

**Tests.** Ten shapes of `partition_test.cc`, `Liveness.RackThatReportsMostRacksMarksOnlySilentDaemonsDown`, and
`test_healthy_rack_of_two_stays_up_although_its_reports_are_late`.
