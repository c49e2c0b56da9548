# The owner of a fence went stale across a rollback to 0.4

**Found by.** A model reading the token scopes.

**Symptom.** An owner from before the rollback applied to a later client of that name, so other orchestrators could not lift
its fences.

**Cause.** The module of 0.4 deletes neither `s/fence-owner/` nor `s/fence-pools/` at a grant or with the last fence.

**Fix.** A finalization deletes those records if the client exists or has no fence. That left the earlier owner if 0.4 had
granted and revoked the client again, or replaced its fences. A rollback now stores its command index. The next finalization
keeps the owner only if the client's removal mark and the version of one of its fences are no later. Otherwise the owner
becomes `@unknown` and the pools are deleted, so that it takes an operator or a `client_prefix` to lift those fences. Deleting the
owner was rejected, because any orchestrator could then lift them.

**Open: the true owner is refused then.** Under 0.4, replacing a fence leaves the same record as extending it. A grant and a
revocation leave only a log index in one of 64 removal marks, which all names share. Neither names the token, so two histories with
different owners give the module the same records. Only the audit trail differs, and each member trims that.

**Cost.** That refusal also hits an unchanged owner if 0.4 has extended all its fences, or revoked a name with the same mark, and
after a restore that recorded owners under the module of 0.4. A finalization makes a few lookups for each such record.

**Test.** `AFinalizationDeletesTheFenceOwners…` and `AFinalizationReservesTheFences…` in `tests/unit/module/token_scope_test.cc`.
`tests/integration/test_fence_owner_rollback.py` runs the module of 0.4, and has the expected failure.

An independent model tried two rollbacks with restarts, and no other token could lift a fence. After 0, 20 and 200 revocations of
other clients under 0.4, the unchanged owner was refused for 0, 12 and 39 of 40 clients, which has an expected failure too.
