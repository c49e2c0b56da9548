# A new leader counted dead daemons as copies

Found by a model verifying the storage guards.

**Symptom.** Two daemons of a PG were dead but up in the map, and the guard refused to erase the third. From 6 s to 13 s
after a change of leader, or at once after a restart of the controller, the same unforced command applied.

**Cause.** A daemon that the leader had not heard from was doubtful only for 6 s, while its 13 s of silence started again
with the leader. A new controller also created each timer with the current time as the last beacon.

**Fix.** The tracker records when it received a notice of the daemon's current boot, apart from the timers. Without such a
notice the daemon is doubtful at any age of the leader. Beacons are 10 s apart, so for the first 13 s a command that needs
the daemon gets no verdict rather than a refusal, which would invite `force`.

**Cost.** That wait, and one scan of the daemon records for each survey.

**Test.** `test_daemons_that_failed_before_a_failover_are_no_copies` in `test_guard_failover.py`.

A model that did not write the change saw both cases erase the daemon without the fix. They still passed with a refusal
instead of the wait, so it added `EvidenceTest.ControllerDefersItsAnswerUntilTheFirstNoticeOfANeededDaemonIsOverdue`,
which then fails.
