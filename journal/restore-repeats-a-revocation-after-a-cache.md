# A restore repeats a revocation that a cache's history had superseded

**Found by.** A model running random sequences of restores.

**Symptom.** A restore kept a revocation, and the client was granted again. A second restore took that grant from a cache. A
third, with the store of the revocation, deleted the client and named it as staying revoked.

**Cause.** A cache's `lineage` has the commands from which its map descends, but not those that its restores read in survivors.

**Fix.** The `lineage` also has those ranges. They apply only to published records, because a cache has no tokens.

**Cost.** The members' records grow by a range for each history that a restore reads.

**Test.** `tests/integration/test_restore_limits.py`:
`test_store_of_a_revocation_spares_the_client_that_a_cached_history_granted_again`.
