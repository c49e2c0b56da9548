# A restored map exceeded its budget

**Found by.** A model reading the restore.

**Symptom.** After the restore of a map that was within its budget, grants and even fences got `limit_exceeded`.

**Cause.** A restore adds a system record for each credential, which can exceed the reserves too.

**Fix.** If the restored map exceeds its budget, the restore raises that by the size of those records, starts the
reserves at the map's size, and prints the new budget.

**Cost.** Such a map needs that much more memory.

**Test.** `tests/integration/test_restore_branches.py`:
`test_records_of_the_restore_leave_the_budget_as_much_space_as_before`.
