# A token lifted the fences of another pool's revoked client

**Found by.** A model testing commands and reads.

**Symptom.** A token that was limited to one pool got 403 for lifting a fence of another pool's client, and 200 once that
client was revoked. After a new grant, the old instance was admitted.

**Cause.** The check of the pools passed for an absent client. The [owner of the fences](revoked-client-fences-lifted.md)
does not exist for an operator's client, and does not restrict a token with a prefix.

**Fix.** A revocation keeps the grants of a client with fences in `s/fence-pools/CLIENT`, until the last fence ends or the
name is granted again. A token with pools needs all of those, or must own the fences. Admitting only the owner would have
stopped tokens that share their clients. The name stays free, so a token that may grant it still gains its fences thereby.

**Cost.** A lookup or two for a grant, a revocation and the removal of a fence. Other fences of an absent client, such as
those from before the finalization, need a token without pools.

**Test.** `test_fences_of_a_revoked_client_stay_in_the_scope_of_its_pools` in `tests/integration/test_token_scopes.py`.
