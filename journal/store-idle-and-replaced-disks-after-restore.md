# Idle and replaced disks blocked the example store after a restore

**Found by** a model testing the clients and the example store.

**Symptom.** The daemons restarted with a restore. If two had never held a PG, or had been replaced after the backup, no PG
peered, although every daemon was up with all its data.

**Cause.** Both counted as disks that may have missed the lost epochs. A disk recorded its first use only at its first
request, so an idle one dated itself to the boot after the restore. A replaced one did not know the restored map's latest
boot, and recorded an absence.

**Fix.** A disk records its first use right after the boot, and records no absence if it is newer than the map's latest
boot. It still answers only for the epochs since its first use. No cost.

**Test.** `test_restarted_daemons_with_all_their_data_do_not_block_peering` in `tests/object_store/test_store_restore.py`.
