# A new leader booted isolated daemons

**Found by** a model testing daemon liveness with leader changes.

**Symptom.** A daemon that was down and still reported its peers could boot right after an election.

**Cause.** A new leader has no failure reports, and the library repeats its boot notice just before them. A tick of the controller
between the two saw no reason to hold the boot. Only the leader that had marked the daemon down knew that reports were the reason.

**Fix.** The reason comes from the daemon's record. The boot of the same process then waits 1.2 s from the first request that this
leader receives, which covers one repetition of the reports.

**Cost.** Such a boot takes up to 1.2 s longer. A restarted process does not wait.

**Not changed.** An isolated host that reports nobody within 2 s of its mark-down boots again, because it sends the same notices
as one that has recovered from a pause. It stays down after its next mark-down.

**Test.** `Liveness.NewLeaderAwaitsTheReportsThatFollowTheBootNoticeOfAnIsolatedDaemon`.
