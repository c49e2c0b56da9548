# A delayed withdrawal left its failure report in force

**Found by** a model testing the [age limit of notices](delayed-notices-counted-as-current.md), which caused it.

**Symptom.** A daemon withdrew a failure report while its relay was paused for 5 s. One other reporter then sufficed to mark the
healthy target down.

**Cause.** The library sends a withdrawal only three times, and the controller ignored all of them as old.

**Fix.** A withdrawal counts at any age, but not as a sign of life. If it ends a newer report, the library repeats that within 1 s.

**Test.** `test_delayed_withdrawal_ends_a_failure_report` in `tests/integration/test_delayed_notices.py`.
