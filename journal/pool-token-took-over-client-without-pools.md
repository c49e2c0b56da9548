# A token for one pool took over a client without pools (S23)

**Found by.** A model testing tenants.

**Symptom.** A token with `--pool blue` added its key to another pool's VM before its first attachment, and later overwrote its volume.

**Cause.** "All of the client's pools are in the scope" held for an empty list. Reads had a rule for that case, and writes had none.

**Fix.** Without a prefix, the token must own such a client. A reading of the other checks found the same mistake for an absent client:
granting a revoked name took over the fences that another pool's token had added, which the new owner could lift. That grant is now
refused while `s/fence-pools/NAME` shows another pool.

**Cost.** An operator who creates a client without pools for such a token must set `owner`.

**Test.** `AClientWithoutPools…` and `AGrantDoesNotTakeOver…` in `tests/unit/module/tenant_test.cc`.
