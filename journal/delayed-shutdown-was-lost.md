# A delayed shutdown notice was lost

**Found by** a model reading the [age limit of notices](delayed-notices-counted-as-current.md), which caused it.

**Symptom.** A daemon's shutdown notice waited for over 3 s, and the daemon exited meanwhile. It stayed up until its peers
reported it, or for the beacon timeout.

**Cause.** The controller ignored the late notice, and nobody repeated it.

**Fix.** A late shutdown counts once the daemon has sent nothing else for 13 s. Counting it at once would mark a daemon down that
has cancelled its shutdown by a new boot request, which continues the same boot.

**Second route.** A model testing that fix found that any later notice cancelled the shutdown. The library sends its failure reports
after each shutdown notice, so a daemon that reported a peer still stayed up. Now only a beacon cancels it, because the library
sends no periodic one during a shutdown.

**Cost.** None.

**Test.** `Liveness.LateShutdownCountsUnlessAnotherNoticeFollows` and `Liveness.LateShutdownCountsAlthoughReportsFollow`.
A model auditing the release saw both fail without the fix, and the second without the second route's. No test failed if a late
beacon cancelled nothing, so it added `Liveness.LateBeaconCancelsALateShutdown`, which does.
