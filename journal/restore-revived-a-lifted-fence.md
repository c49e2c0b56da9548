# A store with a trimmed audit trail revived a lifted fence

**Found by.** A model reviewing [the fix for unaudited repetitions](restore-overrode-an-unaudited-repetition.md), which caused it.
No release has it.

**Symptom.** A restore missed a restored history's store, and its cluster lifted a fence. The next restore read that store, whose
audit trail was trimmed, and added the fence again.

**Cause.** The trimmed commands may have repeated the fence. A lifting leaves no version, so it did not show as the later command.

**Fix.** The fence stays lifted if a later history's audit trail has the `blocklist.remove`, or if a state without the fence had it
and differs from that store only by later histories. The copies in `survivors/` keep those commands' indexes.

**Limit.** Without either, as with only a cache of the lifting history, an earlier history may have lifted it. The fence then
returns, and the restore names it.

**Test.** `test_trimmed_store_revives_no_fence_that_a_later_history_has_lifted` in `tests/integration/test_restore_repetitions.py`.
The limit is the expected failure `test_trimmed_store_revives_no_fence_that_a_later_history_has_lifted[cache]`.
