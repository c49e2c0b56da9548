# An import with another token repeated an interrupted batch

**Found by.** A model testing the fix of repeated imports.

**Symptom.** An import was interrupted while a batch was in flight, and the batch was applied. A repetition with another
token applied it again, which restored a client that had been revoked meanwhile.

**Cause.** The repetition cancelled the logged request id, but request ids belong to a principal, so that showed nothing
about the first token's request. A batch that a run found by its own result was not logged either.

**Fix.** The local log has the index of an earlier result with each submission. Unless the cancellation returns an applied
result, the repetition searches the audit trail from that index, and stops if that result no longer exists. Every applied
batch that a run finds is logged. Refusing another token was rejected: an expired or revoked one is the usual reason for
the change.

**Cost.** One more read for each import, and a read of the audit trail since the last submission for each repetition. A
request that a stalled member delivers after the repetition is rejected by the
[checkpoint](import-applied-batches-again.md).

**Test.** `tests/integration/test_import_resumption.py`:
`test_rerun_with_another_token_finds_the_batch_that_was_in_flight`,
`test_rerun_searches_the_audit_trail_from_the_logged_index` and
`test_batch_that_a_rerun_found_by_its_result_is_skipped_with_another_token`.
