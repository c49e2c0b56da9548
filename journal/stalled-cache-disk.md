# A stalled cache disk stopped a direct subscriber's epochs

Status: current. Found by a model testing the client library.

## Symptom

With its cache's file system frozen, a client stayed at its epoch, and its status gave no cause.

## Cause

The deltas and the high-water mark were written before each epoch was released, on the thread that reads the connection.

## Fix

`CacheWriter` writes the files on its own thread. The event loop waits for it, so that a crash still leaves the released
epoch on a healthy disk, but for at most 1 s and a quarter of its time. If the mark is not written by then, it is
[invalidated](successor-lacked-mark-copy.md), and the epoch is released. Reserving epochs ahead, or trusting the mark only
after a clean exit, would leave every crashed process without a map during an outage.

A first version relied on the mark's copy in `/dev/shm`. A container usually loses that at a restart, so its epochs and
beacons still waited for the disk. The invalidation needs no copy.

Cost: a thread for each client with a cache, which wakes twice for each direct epoch, and once a second.

## Test

In `tests/integration/test_library_resources.py`: `test_epochs_arrive_while_the_cache_is_stalled`,
`test_epoch_does_not_decrease_after_a_crash_during_a_stall` and `test_cache_catches_up_after_a_stall`.
