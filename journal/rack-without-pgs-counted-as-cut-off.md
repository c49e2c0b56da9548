# A rack without PGs counted as cut off

**Found by** a model testing the fix for [a new leader's failed links](new-leader-lacked-failed-links.md), which caused it.

**Symptom.** A rack lost its uplink, and one link of each of its hosts stayed unreported for 12 s. A healthy rack that probed it, but
had no PGs, went down.

**Cause.** A failure report counted as a failed link of any daemon that sends status reports. Working links are known only from PGs, so
a host without PGs seemed to have lost all its links.

**Fix.** It counts only for a daemon that reports a PG that is not clean, because only such a report may omit peers. Of 5,827 simulated
faults with one rack without PGs and a tenth of the links unprobed, those that mark a healthy daemon down fell from 106 to 22, the count
before the regression.

**Cost.** Of 6,044 simulated faults just before an election, 11 mark a healthy daemon down instead of 10.

**Test.** `PeerEvidenceTest.RackWithoutPgsDoesNotCountAsCutOff`.
