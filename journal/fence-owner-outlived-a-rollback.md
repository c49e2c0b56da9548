# The owner of a fence went stale across a rollback to 0.4

**Found by.** A model reading the token scopes.

**Symptom.** An owner from before the rollback applied to a later client of that name, so other orchestrators could not lift
its fences.

**Cause.** The module of 0.4 deletes neither `s/fence-owner/` nor `s/fence-pools/` at a grant or with the last fence.

**Fix.** A finalization deletes those records if the client exists or has no fence. If 0.4 has granted and revoked the
client again, or replaced its fences, the earlier owner stays, because 0.4 records no other. An operator can lift those
fences. Deleting all the records was rejected, because any orchestrator could then lift the unchanged fences.

**Open.** No migration can find the owner in those two cases from the records. Under 0.4, replacing a fence leaves the same
record as renewing it. A grant and a revocation leave only a log index in one of 64 removal marks, which all names share.
Neither names the token. Only the audit trail does, which is trimmed and which the module cannot read. Reserving every
doubtful fence for operators would refuse the true owners of nearly all fences, once revocations have set each mark.

**Cost.** Two lookups for each such record in a finalization.

**Test.** `AFinalizationDeletesTheFenceOwnersThatAnEarlierReleaseLeft` in `tests/unit/module/token_scope_test.cc`.
`tests/integration/test_fence_owner_rollback.py` runs the module of 0.4, and expects the two open cases to fail.
