# A daemon's regular status interval counted as a hang

**Found by** a model testing the fix for [hung daemons](hung-daemons-stayed-up.md).

**Symptom.** Daemons reported their status every second while their PGs changed, and then every 5 s, as the manual asks. One rack
of two reported the other, whose own reports were late. The healthy rack went down.

**Cause.** The controller took the longest interval of the first 10 s for the regular one, and so saw a hang after 3 s.

**Fix.** It assumes 5 s until it has seen 10 s of reports in which no PG changed its state.

**Cost.** The leader's controller hashes each report. A daemon whose PGs have changed throughout counts as hung after 11 s.

**Test.** `PeerEvidenceTest.ReportsOfStateChangesDoNotShortenTheExpectedInterval`.
