# A restore discarded a newer backup for a cache

**Found by.** A model testing restores.

**Symptom.** An older backup was restored. The runbook was repeated with a newer one, and with a cache of the restored
cluster. It exited with 0, without the newer backup's fence, revocation and pool.

**Cause.** The cache counted as newer by its epoch, although epochs of different branches have no order.

**Fix.** A cache that lacks commands of the source stops the restore. With `--prefer-cache`, the source counts as a
survivor, so its fences and revocations stay. A merge of the maps was rejected, because both may have placed data.

**Cost.** The operator must choose one of the two.

**Test.** `tests/integration/test_restore_caches.py`:
`test_cache_that_lacks_commands_of_the_source_is_used_only_on_request`.
