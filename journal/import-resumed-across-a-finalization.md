# An import that is resumed across a finalization repeats batches (open)

**Found by.** A model testing [the leader's check of imports](import-applied-batches-again.md).

**Symptom.** An import with `--request-id` stopped before the finalization of 0.5. Resumed after it, with another token on
another machine, it applied its batches again and overwrote later values.

**Cause.** The first run left no checkpoint, and a run reads the audit trail only while the module has no checkpoints.

**Fix.** None, and none was implemented. No route shows whether or at which log index a cluster was finalized, so every import
with `--request-id`, on every cluster, would have to read the whole audit trail of up to 5 million results.

**Test.** An expected failure in `tests/integration/test_previous_release_known_issues.py`:
`test_import_on_another_machine_with_another_token_repeats_no_batch`.
