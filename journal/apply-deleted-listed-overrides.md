# S15: `apply` deleted the overrides that its file listed

**Found by** a model testing the operator's tools.

**Symptom.** After an edit of `size`, all 128 pins were deleted without a warning, and every rerun failed.

**Cause.** The plan assumed that it could set a listed override again, and compared it only with the map before the change.

**Fix.** An override of another length than the new size is an error before anything is sent. Those that a later batch sets again need a
confirmation. A new rule's warning counts the listed ones too, and a failed run lists what its batches have deleted.

**Cost.** A resize with about 1,000 listed overrides or more needs `--yes`.

**Test.** In `test_desired_state.py`, the two `test_new_size_...` and `test_listed_override_that_a_new_rule_deletes_...`.
