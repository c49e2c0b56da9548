# One import deleted the progress of another from the same path

**Found by.** A model testing the clients.

**Symptom.** An import from standard input stopped in its second batch. An unrelated one revoked a client. The repetition of
the first applied every batch again, and the client was back.

**Cause.** The stored id belonged to the path alone, and the success of any file from that path deleted it.

**Fix.** A path can have several ids. The log has each batch's range and digest, and a file resumes the import of which it has
the most batches. Otherwise it takes an import without an applied batch and without a running process, which keeps the
correction of a first batch and the ids of release 0.4 working, or starts a new one. A success deletes the log only if every
applied batch belongs to a file that has succeeded.

Adding the first command's digest to the key was rejected: generated files often begin alike, and an edit of that line would
repeat every batch.

A model testing this fix found that batches that were never applied counted too. After a refused import of a file's first lines,
the file resumed that one, and a revoked client was back. The earliest applied batch now decides, and then the number of applied
commands: `test_rerun_resumes_the_import_that_has_applied_its_first_batch`.

**Cost.** Each batch is encoded once more. The two small files of an abandoned import, or of one whose applied lines were
edited, stay. A file that has a whole batch of an incomplete import from its path, at the same position, still skips that batch.

**Tests.** `test_import_resumption.py`: `test_imports_from_one_path_keep_separate_progress`,
`test_concurrent_import_from_the_same_path_cancels_no_request`.
