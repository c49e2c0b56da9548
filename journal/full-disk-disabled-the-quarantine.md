# A full disk disabled the quarantine

**Found by.** A model testing full disks.

**Symptom.** With the file system of `run/` full, one record on which native code failed restarted every replica without
end.

**Cause.** The failing process created and extended the quarantine file, which needed free blocks.

**Fix.** Each start creates the file, and allocates space for 64 more failures after its end. The format is unchanged.

**Cost.** 68 KiB for each node and agent. Nothing is reserved on a file system without `fallocate`, or on one that has been
full at every start.

**Test.** `test_record_is_quarantined_while_the_run_directory_is_full` in `tests/integration/test_native_failures.py`.
