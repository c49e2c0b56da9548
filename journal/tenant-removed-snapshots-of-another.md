# A tenant removed another's snapshots (A9)

**Found by.** The manual admitted it, and a model testing tenants reproduced it.

**Symptom.** A token with `--pool` removed a range of ids in a shared pool, and with it another tenant's snapshot.

**Cause.** The map did not know whose an id is, and took a token's pool for its own.

**Fix.** An allocation by a tenant is recorded in `s/snapshot-tenant/`, as ranges of consecutive ids that a removal splits or deletes. A tenant
removes its own ids. It removes others only if it has no prefix and no other orchestrator token may use the pool. Refusing every removal
in a shared pool would have needed no record, but would have kept tenants from deleting their own snapshots.

**Cost.** At most one system record for each existing snapshot of a tenant. In a shared pool, an id from before the finalization, or one
whose record a restore has lost, needs a token with `--all-clients` or without a scope.

**Test.** `OnlyOwnOrRemovedSnapshotIdsAreRemoved`, which compares 600 random commands with a model, and its neighbours in
`tests/unit/module/tenant_test.cc`.
