# An old cache revived a replaced key

**Found by.** A model running random sequences of restores.

**Symptom.** An agent was added after the backup, so a restore lost it, and the operator added it with a new key. A second restore
with the first history's cache returned to the old key, although it read the store with the new one.

**Cause.** The two histories shared no state of that agent, so the later one counted as unrelated.

**Fix.** If the survivor's restore had read the cached version, its later credential is a concurrent change: an agent keeps the
later key, and a client with different access is revoked and named.

**Cost.** Such a client must be granted again. A key whose withdrawal no input shows still returns.

**Test.** `tests/integration/test_restore_branches.py`: `test_old_cache_revives_no_key_that_a_restored_history_has_replaced`.
