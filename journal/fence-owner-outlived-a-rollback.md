# The owner of a fence went stale across a rollback to 0.4

**Found by.** A model reading the token scopes.

**Symptom.** An owner from before the rollback applied to a later client of that name, so other orchestrators could not lift
its fences.

**Cause.** The module of 0.4 deletes neither `s/fence-owner/` nor `s/fence-pools/` at a grant or with the last fence.

**Fix.** A finalization deletes those records if the client exists or has no fence. If 0.4 has granted and revoked the
client again, or replaced its fences, the earlier owner stays, because 0.4 records no other. An operator can lift those
fences. Deleting all the records was rejected, because any orchestrator could then lift the unchanged fences.

**Cost.** Two lookups for each such record in a finalization.

**Test.** `AFinalizationDeletesTheFenceOwnersThatAnEarlierReleaseLeft` in `tests/unit/module/token_scope_test.cc`.
