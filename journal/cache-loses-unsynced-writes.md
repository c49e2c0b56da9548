# A cache that lost its unsynced writes without a reboot went backwards

Status: fixed. [A proof of the mark](high-water-mark-needs-a-proof.md) closed what remained. Found by the fault run of 0.3, which changed its fault instead of the product.

## Symptom

A client's file system dropped its unsynced writes and was mounted again under the same kernel, as when a network disk
is reattached. The restarted client returned an older epoch than it had seen.

## Cause

The high-water mark is synced once in each process, and was trusted for as long as the kernel's boot id stayed the same.

## Fix

Each update also goes to a file in `/dev/shm`, which lasts exactly as long as that boot id, and a start takes the later
of the two. A clean exit deletes it. A container, which may lose the copy, [syncs each update](successor-lacked-mark-copy.md). A
mount's id would identify the page cache too, but it changes with every container start, and a restart after a crash
would then have no map during an outage.

Cost: one more `pwrite` for each epoch of a direct client with a cache, and a page of memory that a
crash leaves until the next clean exit, reboot or [eviction](mark-copies-accumulated.md).

## What remains

A container is killed at epoch N, and its volume is mounted again. Or its disk stops taking writes at N, it gets N + 1,
and the same follows. Disk, kernel and `/dev/shm` are then equal, and the cluster may be unreachable. Three promises
meet: epochs arrive although the cache fails, the first successor has its map, and the second does not go backwards.
Release 0.4 kept the first two, so they stay. A lasting `/dev/shm` keeps all three.

## Test

`tests/integration/test_library_power_loss.py`, and the expected failure in `test_library_successors.py`.
