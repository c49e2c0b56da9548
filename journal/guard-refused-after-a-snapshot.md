# A guard refused safe commands after the controller skipped epochs

**Found by** a model reading the change that lets the controller map the `system` section, which caused it. It was shown in a unit test only.

**Symptom.** For up to 5 s, a safe `daemon.mark_down` was refused with "no current status report".

**Cause.** The stored epochs have no system writes, so a controller that lags by three generations of the store now gets a snapshot
instead of deltas. That clears its placement history, and a report from before the history does not count. No unsafe command passed,
and failure reports do not use the history. After a reconnection the leader already awaited the reports.

**Fix.** For 6 s after a snapshot, a command that lacks a report asks again, as under a new leader. No other cost.

**Test.** `SkippedEpochsTest` in `status_monitor_test.cc`.

An independent model got the right verdicts on a safe and an unsafe command just after killing the controller, but provoked no skip by lag.
