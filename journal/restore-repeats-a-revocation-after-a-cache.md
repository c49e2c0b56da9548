# A restore repeats a revocation that a cache's history had superseded (open)

**Found by.** A model running random sequences of restores.

**Symptom.** A restore kept a revocation, and the client was granted again. A second restore took that grant from a cache. A
third, with the store of the revocation, deleted the client and named it as staying revoked.

**Cause.** A cache's `lineage` has the commands from which its map descends, but not those that its restores read in survivors.

**Fix.** None was attempted. The `lineage` would need those ranges.

**Test.** An expected failure in `tests/integration/test_restore_limits.py`:
`test_store_of_a_revocation_spares_the_client_that_a_cached_history_granted_again`.
