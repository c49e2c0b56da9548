# An import resumed, or deleted, the progress of another file from its path

**Found by.** A model reading [the earlier fix](imports-from-one-path-shared-progress.md). Another reproduced each row.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A file skipped a batch, and exited with 0 | One common batch made it resume an abandoned import | It must have every applied batch. The exception is a batch that was edited while in flight, of which both versions are applied |
| A file skipped a batch and cancelled the request of a running import | The lock was ignored if a batch matched | Only the identical file joins a running import |
| An interrupted import applied its batches again | The success of a file that had all of them deleted the log | The log has the digest of each file, and stays until every interrupted one has succeeded |
| An import that 0.4 began applied its batches again | An unrelated file took its id, and deleted it | A file takes that id only if the cluster has one of its batches under it |
| After the audit trail was trimmed, a correction, or any file after a failed first batch, exited with 2 | A rejected request counted as unresolved | The failure is logged. A file that lacks an unresolved first batch starts a new import |

**What no rule can tell.** An import stops, and the next file from its path has all its applied lines. If that file is its
correction, they must be skipped, and if it is unrelated, applied. The inputs are the same, and the manual promises the first.
After a failed line, its success also ends the earlier import, because a generator may produce the uncorrected file again and
expect all of it. `--request-id` separates such files. Release 0.4 logs no batches, so one common batch still selects its id.

**Cost.** The file is hashed once more for each log of its path. A file in which an applied line was edited is a new import, and
repeats every batch instead of that one, [unless that is refused](edited-import-restored-a-client.md). While an id of 0.4 is abandoned, each import from its path makes the reads of a resumption.

**Tests.** The tests of `test_import_resumption.py` from `test_interrupted_import_resumes_after_a_file_that_has_all_its_applied_batches`
to `test_unrelated_import_keeps_the_id_that_release_0_4_has_stored`. `test_rerun_searches_the_audit_trail_from_the_logged_index`
used a rejection as an unresolved request, and now removes the logged failure first.

An independent model repeated a killed import with edited and appended lines, CRLF and another batch size, and found that regression.
