# A request for a past map was lost after a lack of memory

Status: current. Found by a model testing the client library.

## Symptom

`fetch_past_map` waited for its whole timeout after 1 s without memory, although the client had reconnected.

## Cause

A query counted as answered before its page was handled. After an exception, nothing repeated it. From reading, a failed
allocation while indexing was reported as `index_failed`, which must not be retried.

## Fix

The restart of the connections also cancels the trials, and starts each request again at its first unvisited epoch, so a
rewind loses its progress. A request that lacks memory while it is added, indexes or visits a map ends with `io_error`,
because an interrupted visit may have changed the intervals.

The new test also found an abort: the timer for a trial fired although the trial could not be queued, and took it from
an empty list. The timer now checks the list.

## Test

`test_past_map_request_is_answered_after_failed_allocations` in `tests/integration/test_library_allocation_failures.py`.
