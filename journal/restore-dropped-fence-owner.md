# A restore dropped the owner of a revoked client's fences

**Found by.** A model testing restores.

**Symptom.** After a restore, any orchestrator could lift the fence of a client that its owner had fenced and revoked
after the backup.

**Cause.** The owner is a system record, and the restore copied only the fence.

**Fix.** For each absent client with fences, the restore takes the owner from the newest input that has that record or
the client.

**Cost.** None. If only a cache shows the fence, and no input the client, the owner is in no input.

**Test.** `tests/integration/test_restore_restrictions.py`: `test_fence_of_a_revoked_client_keeps_its_owner`.
