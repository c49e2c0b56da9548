# Any orchestrator could lift the fences of a revoked client

Suspected by a model reading the token scopes, and confirmed by a test.

**Symptom.** After `client.revoke`, another orchestrator's `blocklist.remove` succeeded. When the owner granted the name again,
the fenced instance was admitted.

**Cause.** The owner is a field of the client, and the fences outlive it.

**Fix.** The system record `s/fence-owner/CLIENT` names the owner of an absent client's fences: its last owner, or the
orchestrator that added the first of them. It ends with the last fence or the next grant, so the fences bound its number. The
name itself stays free, and its fences then belong to the new owner: reserving it would stop one orchestrator from handing a
client over to another. An owner in each fence was not chosen, because a revocation would have to rewrite them all.

**Cost.** A lookup or two more for an orchestrator's fence, and for a grant, a revocation and the removal of a fence. It takes
effect with the finalization, for clients that are revoked later.

**Test.** `TheFencesOfARevokedClientKeepTheirOwner` in `tests/unit/module/token_scope_test.cc`.
