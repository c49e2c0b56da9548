# A stalled cache disk stopped a direct subscriber's epochs

Status: fixed, except in a container with its own IPC namespace. Found by a model testing the client library.

## Symptom

With its cache's file system frozen, a client stayed at its epoch, and its status gave no cause.

## Cause

The deltas and the high-water mark were written before each epoch was released, on the thread that reads the connection.

## Fix

`CacheWriter` writes the files on its own thread. The event loop waits for it, so that a crash still leaves the released
epoch on a healthy disk, but for at most 1 s and a quarter of its time. The mark's copy in `/dev/shm` is now
authoritative: the one synced write of each process stores a reference to it, with a random id. A start that does not
find exactly that copy treats the mark as unknown. Reserving epochs ahead, or trusting the mark only after a clean exit,
would leave every crashed process without a map during an outage.

Cost: a thread for each client with a cache, which wakes for each direct epoch and once a second. If someone deletes the
copy of a crashed process, its successor has no map until a quorum confirms one. The same holds for a successor with
another `/dev/shm`, or with the library of 0.4, to which the reference is an unknown mark.

## What remains

A container usually loses its `/dev/shm` at a restart. A crash at epoch N then leaves the same disk as a stall at N, the
release of N + 1, and a crash. The next process must have its map in the first case and must not in the second, so N + 1
cannot be released. Outside the initial IPC namespace, the mark is therefore still written to disk first.

## Test

In `tests/integration/test_library_resources.py`: `test_epochs_arrive_while_the_cache_is_stalled`,
`test_epoch_does_not_decrease_after_a_crash_during_a_stall`, `test_cache_catches_up_after_a_stall`, and the expected
failure `test_epochs_arrive_in_a_container_while_the_cache_is_stalled`.
A deleted copy is an expected failure of `test_successor_of_a_killed_library_has_its_map_without_quorum`.
