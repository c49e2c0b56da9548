# One report within a rack confirmed those of an isolated rack

**Found by** a model testing the fix for [hung daemons](hung-daemons-stayed-up.md), which caused it.

**Symptom.** One daemon reported a healthy daemon of its own rack, which alone has no effect. Another rack then lost its uplink, and
its reports arrived 4 s before those against it. The healthy daemon went down.

**Cause.** A single report from the target's own rack ended the doubt about, and the delay of, every other report against it.

**Fix.** That now takes two hosts that nobody reports. One of them may be in another rack, if status reports show that it has a
working link and it reports at most 4 s later. Of 2,298 simulated faults with such an earlier report, those that mark a healthy daemon
down fell from 297 to 173, the count before the regression. Without the limit of 4 s it was 192.

**Cost.** A hung daemon without those two hosts waits as it did before the regression: 8 to 33 of about 6,000 simulated faults.

**Tests.** `PeerEvidenceTest.OneReportWithinARack...` and `PeerEvidenceTest.OldReportWithinARack...`.
