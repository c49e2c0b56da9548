# Two faults at once marked healthy racks down

**Found by** a model testing daemon liveness with random layouts and faults.

**Symptom.** Of racks with 5, 2 and 2 hosts, the first lost its uplink while a host of the second died. After 10 s every
healthy daemon was down, and the isolated rack stayed up.

**Cause.** The dead host's reporters counted toward the suspicion of its whole rack. That tied with the isolated rack, and the
larger one won.

**Fix.** A report does not count if two racks report its sender, and fewer racks, or as many and fewer hosts, report its target.
Comparing daemons only in a tie of the racks left most of these layouts wrong.

**Cost.** In about 35,000 simulated faults, this corrected 38 outcomes and made 3 wrong. The two of these that were examined had
two isolated hosts with few peers.

**Two isolated hosts.** The ranking is a heuristic. All 201 simulated faults that still ended wrongly hit two hosts or racks at once.

Two isolated hosts can get healthy daemons marked down, or stay up. With one peer rack, their failure reports are those of a
failed uplink of that rack, if the other hosts have no peers there. Breaking that tie by status reports did not help
if the healthy side reported late. The controller now [infers from them](pool-peers-marked-down.md) which hosts have lost all
links to other racks. Of 6,044 simulated faults with status reports, those that mark a healthy daemon down fell from 16 to 9, all
of two racks that are each other's only peers.

**What remains.** It was 17 without status reports, and 18 (before, 22) if each daemon's reports were spread over 6 s, because two
hosts' reports count after 2 s. A link that nobody probes seems to work: with a tenth of those, it was 22 of 5,824 (before, 18).

**Why no rule decides these.** Let two isolated hosts report the healthy daemon D, while the other failed links are reported over 2 s
later, or are not probed. Until then, the notices equal those of a run in which D hangs and only those two have noticed. There, D is
promised to go down after 2 s. Without status reports, let two isolated hosts and one other rack report each other. The notices
equal those of a run in which that rack has lost its uplink and has no other peers. There, the rack is promised to go down, and
the two hosts to stay up.

**Failed attempts.** Counting a host as connected through its own rack failed where no daemon probes those links. Exempting hosts
that more racks report left two isolated hosts up.

Doubting reporters also [kept hung daemons up](hung-daemons-stayed-up.md).

**Tests.** `MultipleFaultTest` and `PeerEvidenceTest` in `partition_test.cc`, and the expected failures `AmbiguousFaultTest` and
`HealthyDaemonStaysUpIfTwoIsolatedHostsReportOnlyIt`.
