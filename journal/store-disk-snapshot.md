# A disk snapshot overwrote an intact copy in the example store

**Found by** a model testing the clients and the example store.

**Symptom.** Two daemons acknowledged writes while the third was down. One returned from a snapshot of its disk, and started
with the third a few seconds before the intact one. The confirmed values reverted for good.

**Cause.** One answer sufficed for an interval. A snapshot of the latest boot leaves no evidence, and the absence that an
older one records did not cover the interval in which it was taken.

**Fix.** One answer suffices only from a process that has run since the interval. Otherwise the primary needs two disks without
an absence in it, or all that are not lost. Where intervals are unknown, as after a restore, any restarted daemon may have served
with `min_size` - 1 missing ones, so the primary waits for one of those until they are down and out. Considering only daemons with
a copy of the PG would miss a snapshot from before the PG moved there.

**Cost.** After all daemons of a PG have stopped, the first to return waits for a second, or until the others are out.
After a restore and any daemon's restart, `min_size` - 1 daemons that are down and in block every PG.

**Limit.** Once the others are down and out, one disk suffices again. A snapshot of its latest boot then has the same bytes, with the
same map, as a disk that missed no write, so the store could refuse it only by never recovering from one copy.

**Test.** `test_disk_snapshot_does_not_answer_alone_for_its_last_interval` in `tests/object_store/test_store_peers.py`.
`test_disk_snapshot_loses_no_write_of_the_lost_epochs` in `test_store_restore.py`. The limit has an expected failure,
`test_disk_snapshot_loses_no_write_while_the_other_copy_is_down_and_out`.
