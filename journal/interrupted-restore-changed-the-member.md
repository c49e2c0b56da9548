# An interrupted restore had changed the member

**Found by.** A model testing the operator's tools.

**Symptom.** A signal between the two renames left no `data/store`, so `--from-survivor` could not be repeated. After an earlier
kill or a full disk, the repetition warned that the intact store was damaged.

**Cause.** Nothing identified the renamed store, and `counters.bin` was raised first.

**Fix.** The last step ignores SIGHUP, SIGINT and SIGTERM. The previous store is `before-restore-pending` until it is replaced,
and the next restore moves it back after a kill. The counters are raised last.

**Cost.** A member that starts between such a kill and the repetition still starts empty; its store is then archived. A failure
can still leave the chosen members in `members.bin`.

**Test.** `tests/integration/test_restore_storage.py`: `test_restore_with_a_fault_between_its_renames_can_be_repeated`.
