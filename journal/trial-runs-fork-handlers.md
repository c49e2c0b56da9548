# A trial ran the application's `pthread_atfork` handlers

Status: fixed. Found by a model testing the client library.

## Symptom

A C application guards its client with a mutex, and locks that mutex in a `pthread_atfork` handler. After a SIGKILL during
its first indexing, the next process hung in `clustermap_process_events`. The one after that started normally.

## Cause

The library forked for a [trial](past-map-trials.md) on the calling thread, which held the mutex. Release 0.4 did that only
for past epochs.

## Fix

The child comes from `_Fork`, which runs no handlers. glibc promises such a child only the async-signal-safe functions: it
may inherit a lock of the allocator that another thread held. A child that uses no CPU time for 300 ms is therefore killed,
and `fork()` on a new thread replaces it, while the caller waits. Later trials of that client go there at once.

If a handler blocks that thread too, the caller gives up after 10 s or at its deadline. A past epoch is then `unavailable`,
a start counts the trial as inconclusive, and the next trial uses `_Fork` again.

| Option | Objection |
| --- | --- |
| Only `_Fork`, repeated | A daemon whose threads keep the allocator's locks busy might never peer. Not built |
| Only `fork()` on a thread | The application above would never get a past epoch. Not built |

**Cost.** A stalled child delays its trial by 400 ms and one more fork. An allocator that spins on an inherited lock
without ever sleeping would look like an endless loop, and give `index_failed`; that was not tested.

## Tests

`test_start_after_an_interrupted_one_tolerates_a_fork_handler` in `tests/integration/test_library_process.py`, which was
the expected failure. `crash_guard_test.cc` has the stalled child and the timeout.
