# An import with an edited line granted a revoked client again

**Found by** a model testing [the fix for unrelated files](import-resumed-another-file.md), which caused it.

**Symptom.** An import stopped after several batches, and a client of its first batch was revoked. After an edit of a line in a later
applied batch, the repetition applied every batch, and the client was back. So it was if the edited batch had been in flight, the next
run rejected that line, and it was corrected. Appended lines, CRLF and another `--batch-size` were harmless.

**Cause.** A file that lacks one applied batch counted as unrelated. Nothing tells it from an edited one.

**Fix.** If a common batch has a command for a credential, daemon, pool or fence, the import changes nothing and exits with 2. The error
names the `--request-id` that resumes, and how to apply the whole file.

**Cost.** An unrelated file that shares such a batch with a stopped import from its path needs a `--request-id`.

Common batches of the other kinds are [checked by a dry run](edited-import-overwrote-a-later-change.md).

**Test.** `test_import_resumption.py`: `test_edit_of_an_applied_line_grants_a_revoked_client_only_on_request`.

An independent model repeated stopped imports from standard input with corrected, deleted and appended lines, other batch sizes,
`--force`, an unrelated file and a CSV of 2,200 daemons. Only the file with an edited applied batch exited with 2.
