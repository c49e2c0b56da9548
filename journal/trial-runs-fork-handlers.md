# A trial runs the application's `pthread_atfork` handlers

Status: open. Found by a model testing the client library.

## Symptom

A C application guards its client with a mutex, and locks that mutex in a `pthread_atfork` handler. After a SIGKILL during
its first indexing, the next process hung in `clustermap_process_events`. The one after that started normally.

## Cause

The library forks for a [trial](past-map-trials.md) on the calling thread, which holds the mutex. Release 0.4 did that only
for past epochs.

## Options

Neither was built. `_Fork` runs no handlers, but its child may inherit a held lock of the allocator, in any application
with threads. A fork on another thread still waits for the mutex, so a start would need a timeout, and would lose its
cached map after it.

## Test

The expected failure `test_start_after_an_interrupted_one_tolerates_a_fork_handler` in
`tests/integration/test_library_process.py`.
