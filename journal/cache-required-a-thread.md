# A cached client did not open at a thread limit

Status: current. Found by a model testing the client library.

## Symptom

At `RLIMIT_NPROC`, `clustermap_open` with a cache failed. Release 0.4 opened it and followed the map.

## Cause

The cache required [its writer's thread](stalled-cache-disk.md).

## Fix

Each write tries to start a missing thread, and otherwise runs in the caller. Cost: a blocked disk then blocks epochs,
and a failed write is repeated only with the next one.

## Test

`test_cache_works_while_no_thread_can_be_started` in `tests/integration/test_library_allocation_failures.py`.
