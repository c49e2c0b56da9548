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

**What remains.** The ranking is a heuristic. All 201 simulated faults that still end wrongly hit two hosts or racks at once.

Two isolated hosts can get healthy daemons marked down, or stay up. With one peer rack, their failure reports are those of a
failed uplink of that rack, if the other hosts have no peers there. Status reports now break that tie before size does: a rack
has its uplink if it shares a PG with a host outside of it, and neither reports the other. Of 15,822 simulated faults with
status reports, that corrected 12 and left the isolated hosts up in 1 that had been right; 25 are still wrong. It changes
nothing without status reports, or if the healthy side reports 12 s late, because two hosts' reports count after 2 s.

Doubting reporters also [kept hung daemons up](hung-daemons-stayed-up.md).

**Tests.** `MultipleFaultTest` in `partition_test.cc`, and `AmbiguousFaultTest`, which is expected to fail.
