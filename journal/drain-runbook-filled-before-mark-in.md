# The reversal of a drain ignored the step limit

**Found by.** A model testing the operator's tools.

**Symptom.** After step 1 of `drain.md`, `daemon fill` set the full weight and moved nothing. `daemon mark-in` then moved 55
copies, with a limit of 7.

**Cause.** The runbook named only the fill as the reversal, although the step also marks the daemons out.

**Fix.** It marks them in first.

**Cost.** None.

**Test.** None, because the sentence is prose. With eight daemons of the example store, the new order moved 7 copies in
its first step.
