# A restore miscorrected a log entry

**Found by.** A model testing [the correction of one wrong byte](restore-skipped-a-damaged-store.md).

**Symptom.** Six wrong bytes, which the CRC took for one, were in a fence that the survivor had not yet applied. The restore
reported a correction, and exited with 0 without the fence. In applied records, such damage made the store unreadable, even
with `--accept-damaged-store`.

**Cause.** The correction uses up the CRC's redundancy, and only sealed records have a second hash.

**Fix.** The restore also opens the log up to the last corrected write. The store counts as damaged unless the sealed records
supersede all of that part. If the corrected store is unreadable, it salvages the uncorrected one.

**Cost.** One wrong byte in the last commands stops the restore again; `--accept-damaged-store` then uses the correction. A
miscorrected key could still hide the last entry of a log, like a torn write (from reading).

**Test.** `tests/integration/test_restore_damaged_stores.py`: `test_miscorrected_store_counts_as_damaged`.
