# A failed restore had replaced the store

**Found by.** A model testing restores.

**Symptom.** With a full disk under the member's directory, a restore exited with 1, and the store was the restored one.

**Cause.** `progress.bin` names the new store, so it is written after the renames.

**Fix.** A failure reverts the renames.

**Cost.** None. A raised `counters.bin` and the new `members.bin` remain; a repetition writes both again.

**Test.** `tests/integration/test_restore_storage.py`:
`test_restore_that_cannot_write_the_progress_file_keeps_the_previous_store`.
