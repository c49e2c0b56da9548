# Looping commands in the log blocked a restart (S28)

**Found by.** A model testing the core. Another found the same with the controller's commands: 30 daemons whose boots made native code loop.

**Symptom.** 32 commands on which native code loops delayed a fence by 40 s after a restart, and 64 by 84 s. The controller repeated its
batch every 8 s, so its backlog grew without bound.

**Cause.** Admission bounds the log's work by fuel, but the check of the writes costs up to two CPU limits of 0.55 s. The fault budget acts
only on commands that are not in the log yet, and not on the controller's.

**Fix.** From the third failure of the workers within about 10 s on, the leader imposes a result on every map command behind it, without executing
it. That result leaves the request id free, and the leader queues the command again if its caller still waits. While such commands are queued,
the flows go by their last failure and then by priority. The controller puts a command that has faulted last in its batches.

| Option | Why not |
| --- | --- |
| A smaller window for each flow | The cost still grows with the number of principals |
| Check the writes in the dry run | It doubles the check's cost for every command, and misses the controller's and whatever depends on the map at apply |
| Defer only the failing principal's commands | 400 principals still cost 400 failures. A kept command also pays for a deferred one in its group of checks |
| Defer at the first failure | Tried. An isolated poison command then dropped the valid ones that a restart had left without a caller, which `test_poison.py` rightly rejects |
| A new error code | A member of 0.6 would bind the request id to it, also when it replays the log after a rollback. The result reuses `fuel_underestimated` |

**Cost.** During repeated failures, a valid command can enter the log twice. One without a waiting caller
is dropped, as if it had never been committed; its retry executes it.

**What remains.** Nothing distinguishes the first poison of a principal from a valid command without executing it. So N principals that have not failed
yet, and whose poison has priority, can delay a fence by N failures while they keep sending it. That is part of the known issue A31.

**Test.** `tests/integration/poison/test_poison_backlog.py`, and `BatchSchedule.RepeatsADeferredCommandAtOnceAndBeforeTheFaultyOne`.
