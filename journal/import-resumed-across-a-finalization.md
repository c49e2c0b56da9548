# An import that is resumed across a finalization repeats batches

**Found by.** A model testing [the leader's check of imports](import-applied-batches-again.md).

**Symptom.** An import with `--request-id` stopped before the finalization of 0.5. Resumed after it, with another token on
another machine, it applied its batches again and overwrote later values.

**Cause.** The first run left no checkpoint, and a run reads the audit trail only while the module has no checkpoints.

**Fix.** That finalization records its log index, which `GET /v1/upgrade` shows as `checkpoint_start_index`. A resumed import reads
the audit trail up to it. A run that spanned the finalization also went on without checkpoints, so the leader now counts a
finalization as a conflict, and the run switches.

**Cost.** One more read for each import, and for each batch before the finalization. After it, an import that is resumed or has
`--request-id` reads the earlier results until they are trimmed: up to 5,000 pages.

**Test.** `tests/integration/test_previous_release_known_issues.py`:
`test_import_on_another_machine_with_another_token_repeats_no_batch` and
`test_import_that_continues_across_a_finalization_leaves_a_checkpoint`.
