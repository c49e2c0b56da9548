# A killed library's successor had no cached map without the mark's copy

Status: replaced by [a proof of the mark](high-water-mark-needs-a-proof.md). A regression against release 0.4, found by a model testing the client library.

## Symptom

After a SIGKILL, a successor with another `/dev/shm`, or of release 0.4, had no map until a quorum confirmed one.

## Cause

To survive [a stalled disk](stalled-cache-disk.md), the mark on disk held only a reference to its copy.

## Fix

The file again starts with the record of 0.4, and is written before each epoch is released. A successor without the copy
must still detect two cases:

| The file is outdated because | Evidence |
| --- | --- |
| The write timed out | `MarkFlag` says so. A thread also truncates the file, which 0.4 sees: the kernel abandons a blocked `pwrite` at SIGKILL, but completes an `ftruncate` before it releases the lock |
| The file system [lost unsynced writes](cache-loses-unsynced-writes.md) | The record says that updates were not synced, and the new mount has reset the flag |

The flag is the write hint (`F_SET_RW_HINT`) of an empty file. It lives only in the inode's memory, so it needs no disk
and is the same in every mount namespace. A container's volume is often mounted again, so a container syncs each update
instead. After a timeout it omits the syncs for 10 s.

## Cost

A second handoff to the cache's thread for each direct epoch, and in a container an `fsync`.

A mark whose updates were not synced is unreliable if the copy is gone and the file system was mounted again, or the
inode was evicted. Release 0.4 trusted it, and could go backwards. A successor of 0.4 still does. It would also trust
a blocked write that completes after the truncation, if the process is killed before its next write.

## Test

`tests/integration/test_library_successors.py` and `tests/unit/client/high_water_mark_test.cc`.
