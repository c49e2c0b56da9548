# A cache that lost its unsynced writes without a reboot went backwards

Status: current. Found by the fault run of 0.3, which changed its fault instead of the product.

## Symptom

A client's file system dropped its unsynced writes and was mounted again under the same kernel, as when a network disk
is reattached. The restarted client returned an older epoch than it had seen.

## Cause

The high-water mark is synced once in each process, and was trusted for as long as the kernel's boot id stayed the same.

## Fix

Each update also goes to a file in `/dev/shm`, which lasts exactly as long as that boot id, and a start takes the later
of the two. A clean exit deletes it. A sync for each epoch would put the disk into every subscriber's delivery. A
mount's id would identify the page cache too, but it changes with every container start, and a restart after a crash
would then have no map during an outage.

Cost: one more `pwrite` for each epoch of a direct client with a cache, and a page of memory that a
crash leaves until the next clean exit, reboot or [eviction](mark-copies-accumulated.md). Without a writable, lasting `/dev/shm` the old behaviour remains.

## Test

`tests/integration/test_library_power_loss.py`.
