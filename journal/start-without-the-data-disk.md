# S3: one start without the data disk made intact stores count as lost

**Found by** a model testing power losses with `data/` on its own disk.

**Symptom.** After the disks were mounted, health showed `data_lost` for good.

**Cause.** The journal was one sync ahead, and held that sync's writes. Recording the empty store's epoch kept the position and
erased the writes.

**Fix.** The writes stay until a later sync position is recorded. Only the header sector is replaced, with the record's old
sequence number: rewriting the whole record could be torn, which would read as a sync that never finished.

**The same kind.** A lazy unmount leads to the same empty start. And an operator who finds `data_lost` may mount the disk under the
running member. RocksDB names its files by path, so from its code it would then create and delete files in the intact store. It now
reaches its directory through a descriptor, and the member reopens the store within a second of a change of the mount.

**Cost.** One `statx` a second.

**Test.** `StartsWithoutTheDataDiskKeepAWriteThatOnlyTheJournalHolds` and `test_data_disk_is_mounted_over_a_running_member`.
