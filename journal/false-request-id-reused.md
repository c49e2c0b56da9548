# Two false answers of `request_id_reused`

**Found by.** A model that checked recorded requests against the promises.

**Symptom.** The retry of a finalization that changed nothing got 422. So did a write whose id had no result.

**Cause.** A redundant finalization is recorded as `CONTINUE_MIGRATION`, which the
[comparison of finalizations](finalization-retry-refused-by-other-release.md) did not cover. The write had waited for another
command with its id, and was compared with that command's `stale_evidence`, which binds no id.

**Fix.** The comparison covers both kinds. The waiting write gets a retryable 503.

**Tests.** `tests/integration/test_final_outcomes.py`: `test_retry_of_a_redundant_finalization_gets_its_result` and
`test_stale_evidence_is_no_reuse_of_a_request_id`.
