# A restore did not check its records

**Found by** a model that listed what the [check of the writes](write-check-ignored-the-map.md) misses.

**How it showed.** The test build restored a backup with a pool on which its indexing aborts, and exited with 0.

**Cause.** A restore writes the store directly, so no worker sees its records.

**Fix.** Before it replaces the store, the restore indexes its final map as the canary does, and runs the workers' check on 1,000
records at a time. Both run in child processes, and a bisection names the record. `--accept-failing-record` omits the check, so
every backup stays restorable. If no child can start, the restore warns and continues.

**What remains.** Outside the indexing, a failure that needs several records does not stop the restore. It places no PG on the
whole map.

**Test.** `test_a_restore_stops_at_a_record_that_native_code_fails_on` in `test_write_check.py`, which was an expected failure.
