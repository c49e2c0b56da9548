# A revoked token followed the audit trail on a member with a stalled disk

**Found by.** A model testing the core with frozen file systems.

**Symptom.** 16 s after its revocation, an admin token read a later `token.create` with its `token_sha256`.

**Cause.** The gateway authenticates by the synced state, but the replica listed every chosen result.

**Fix.** For a gateway, results and faults end at the last command whose writes the synced state has. A gateway without quorum
also ignores the fault reports of other gateways, which hold request bodies. It still takes those in the first 2 s of a stall.

**Cost.** A stale member's audit trail is as old as its map, and it never lists the faults before commit that it ignored.

**Test.** `tests/integration/test_stalled_disks.py`: `test_revoked_token_reads_no_later_command`. The ignored reports have none.
