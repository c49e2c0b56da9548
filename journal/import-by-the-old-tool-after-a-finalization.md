# An import that the tool of 0.4 started after the finalization was applied again

**Found by.** A model testing [imports across a finalization](import-resumed-across-a-finalization.md).

**Symptom.** The upgrade replaces `clustermapctl` after the finalization. An import that stopped between those steps, and was
resumed by the new tool with another token, applied its batches again and overwrote later values.

**Cause.** Those batches have no checkpoint, and follow `checkpoint_start_index`.

**Fix.** The leader marks a batch of an import that has no checkpoint, and its success raises that index. The leader does so
only while no member is known to offer another module than the active one, because release 0.4 would compute another result.

**Cost.** One more write in such a batch. Resumed imports read the audit trail up to it, until it is trimmed.

**Test.** `test_import_that_the_tool_of_release_0_4_starts_after_the_finalization_repeats_no_batch` in
`tests/integration/test_previous_release_known_issues.py`.
