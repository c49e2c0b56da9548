# A restore did not notice a write-ahead log that read as empty

**Found by.** A model that damaged a surviving directory in 495 ways.

**Symptom.** The only surviving store had a missing or empty write-ahead log, or one with a zeroed first sector. The restore
printed no warning, and lost a revocation and a fence.

**Cause.** RocksDB reads such a log without an error. A member notices the loss by the files beside its store, but the
restore did not compare them.

**Fix.** A current store whose epoch is below that of its member's `epoch.bin` or `counters.bin` counts as damaged: the
restore uses what it has, and prints both epochs. The runbook also copies `epoch.bin`, which is current after a power
loss. The restore then stops, as for [other damage](restore-skipped-a-damaged-store.md).

**Cost.** After a power loss, `counters.bin` may be ahead of an intact store, which then gets the warning too. It stops
the restore only if `epoch.bin` is missing.

**Test.** `tests/integration/test_restore_branches.py`: `test_store_whose_log_reads_as_empty_is_reported_as_damaged`.
