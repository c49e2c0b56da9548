# A tenant granted itself a shared pool (A27)

**Found by.** The manual admitted it, and a model testing tenants reproduced it.

**Symptom.** A scoped token granted its client the whole pool, and read and wrote another tenant's namespaces.

**Cause.** A pool in a token's scope permitted both namespaces and the grant that reaches all of them.

**Fix.** Whichever comes second is refused: a tenant's grant on the pool, or a namespace of a client outside that tenant. The grant examines
the pool's clients outside the prefix, up to 1,000, and beyond that decides by the tokens. It stores the tenant in the client's record, from
which an index gives the attachment its answer with one seek for each tenant.

| Option, by reasoning | Why not |
| --- | --- |
| Scoped tokens never grant a pool, or need a new permission | Breaks every tenant with its own pool, and pools without namespaces |
| Check only the grant | The tenant grants the pool first |
| A grant bit that daemons enforce | Needs a required feature, and keeps a tenant's backup from its own volumes |
| An index of all owned clients by pool and owner | An entry for every VM, also in clusters without tenants |

**Cost.** One index entry for each such grant. A tenant's command with keys gets the maximum fuel once the map has a namespace. Grants
from before the finalization name no tenant, so an operator must review them.

**Open: a namespace without attachments.** Its record is gone while its objects remain, so another tenant can attach it, or grant the pool.
The map is never told that a volume is deleted. An owner record that stays would therefore grow with every volume ever created until the
budget rejects commands. A bounded ring evicts the owner of a volume that still exists, and if it is written at the detachment, it
makes a revocation grow a full map. A fix needs a command that deletes a namespace. Until then, an attachment to an idle client protects it.

**Test.** `APoolWithTheNamespace…`, `NoNamespaceIsCreated…` and `ALargePool…` in `tests/unit/module/tenant_test.cc`.
`tests/integration/security/test_token_scopes.py` has the expected failure.

**A regression of the first fix.** A model testing it found that a handover was rejected. That batch detaches the last client before it attaches the
next, so the namespace counted as new. If an operator had attached it under another tenant's grant, its orchestrator could not replace a failed
writer. A namespace that the same request has changed is now exempt, because the grant already reached it. The test is `ANamespaceUnderTheGrant…`.
