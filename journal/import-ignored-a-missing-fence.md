# A resumed import succeeded although a fence of its file was missing

**Found by.** A model testing the clients.

**Symptom.** Exit code 0 in place of 11, also for a flag, an override or an attribute.

**Cause.** The check had its own list of record kinds, which lacked four.

**Fix.** It uses the table of `history` and `undo`. A record is not expected if a later command of the file may delete it as a
side effect, nor a fence whose TTL may have elapsed by the timestamps of the audit trail.

A model testing this fix got 11 for an expired fence: its age counted from a later batch if only the checkpoint showed the
earlier ones, or if a batch was sent again for a missing daemon. It now counts from the first application. If that is unknown,
any fence with a TTL may have expired: `test_age_of_an_expired_fence_counts_from_its_own_batch`.

**Cost.** One list read for each kind in the file. Repeating a completed import with its `--request-id` after a `flag unset` now
exits with 11, as for other records; an existing test expected 0.

**Tests.** `test_import_resumption.py`: `test_rerun_names_missing_records_of_every_kind`,
`test_record_that_the_file_deletes_indirectly_or_that_expires_is_not_missing`.
