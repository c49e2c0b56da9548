# The last step of a drain moved every overridden PG

**Found by.** A model testing commands and reads.

**Symptom.** After `balance run`, a drain with a limit of 15 copies ended with a step of 78.

**Cause.** An override holds its PG on a daemon until the weight is 0, and the planner changed only weights.

**Fix.** If the last step would exceed the limit, earlier steps set such overrides to the placement that their PGs have
at weight 0. A PG without enough other daemons keeps its override.

**Cost.** A changed override no longer names the drained daemon, so its PG does not return with a fill. A concurrent
change of that override rejects the step, and the drain must be repeated.

**Test.** `test_drain_releases_overridden_pgs_in_steps` in `tests/integration/test_data_movement.py`.
