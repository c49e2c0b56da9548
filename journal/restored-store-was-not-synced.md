# A power loss after a restore ended the restored quorum

Found by a model testing restores under power loss.

**Symptom.** Three of five members ran after `restore --from-survivor`. The restored one lost power within 30 s, restarted as
`disk_suspect`, and the three never formed a quorum again.

**Cause.** `copy_store` did not sync its copies. `IDENTITY` was empty after the power loss, so RocksDB replaced it, and its
inode no longer matched `progress.bin`. The salvage of a corrupt store makes the same copy.

**Fix.** It syncs each file, the directory and its parent. That costs one `fsync` for each file in a restore or a salvage.

**Test.** `test_restored_member_is_intact_after_a_power_loss` in `tests/integration/test_power_loss.py`.
