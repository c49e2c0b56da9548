# The first step of a fill returned every overridden PG

**Found by.** A model testing the [fix for drains](drain-moved-overridden-pgs-at-once.md).

**Symptom.** After `balance run` and a drain in one step, a fill with a limit of 15 copies began with a step of 50.

**Cause.** Placement ignores a daemon in an override only while its weight is 0.

**Fix.** If the first step would exceed the limit, it first sets those overrides to the current placement of their PGs.
A PG without enough other daemons keeps its override.

**Cost.** Those PGs do not return to the daemon, so balance the cluster afterwards.

**Test.** `test_fill_returns_overridden_pgs_only_within_the_step_limit` in `tests/integration/test_data_movement.py`.
