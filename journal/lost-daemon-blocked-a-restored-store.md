# A lost daemon blocked the example store after a restore

**Found by.** A model testing [the wait for a second disk](store-disk-snapshot.md).

**Symptom.** A daemon was marked lost before the backup, and was still in. After the restore and another daemon's restart, every
PG waited for it.

**Cause.** The primary accepted only a `lost_epoch` after the PG's last activation.

**Fix.** It accepts any after the daemon's last boot, as it does for `min_size` missing daemons.

**Cost.** None.

**Test.** `test_daemon_that_was_marked_lost_before_the_backup_does_not_block_peering` in `tests/object_store/test_store_restore.py`.
