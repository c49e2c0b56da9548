# An orchestrator lifted the fence of a host (A10)

**Found by** a model reading the manual, and reproduced by a model testing tenants.

**Symptom.** A fenced instance wrote again after `client.revoke` and a grant with the same key, or after a 17th fenced instance and `client.unassign`.

**Cause.** Both deleted the location by which the fence finds the instance.

**Fix.** Fenced locations that leave the client's record go to an archive in the system section, and a grant or an assignment takes them back. No daemon reads the
archive, so a client with more than 16 stays assigned. Daemons of 0.6 therefore enforce all of this.

Blocklist entries were rejected, because an orchestrator may remove them. Rejecting the revocation or the 17th assignment would refuse a fence.

**Cost.** A revoked client with a fenced instance keeps one small record. `unfence` deletes as many as one command has room for, and the rest
deny nothing. A rollback to 0.6 deletes the archive.

**Test.** `OutlastsTheClientUntilItIsRemoved`, `DeniesAnyNumberOfFormerInstancesAndKeepsTheRecordSmall` and `test_fence_outlasts_the_assignment`.
