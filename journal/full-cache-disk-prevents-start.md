# A full cache disk prevents the first start

Status: open. Found by a model testing the client library.

## Symptom

A new client or agent whose cache directory is on a full file system fails with `io_error`, although the cluster is
healthy.

## Cause

The cache's constructor creates its subdirectory and the file of the high-water mark, and throws if it cannot.

## Why it is open

No fix was attempted. That file is the directory's lock, and tells the next process that this one has seen epochs.
Running without it would let a successor accept an older, stale epoch. A fix needs another location for both, such as
the mark's copy in `/dev/shm`. Until then, an application can open the client again without `cache_directory`.

## Test

`test_client_starts_on_a_full_cache_disk` in `tests/integration/test_library_limits.py`, an expected failure.
