# A failed allocation in a sending call left a C client stale

Status: current. Found by a model reviewing the fix for [lost past maps](past-map-lost-without-memory.md).

**Symptom.** The heap was full during one call of `clustermap_fetch_past_map()`, which returned `internal`. Afterwards
the direct client was stale with a descriptor that stayed readable, or each repeated fetch stayed `pending`.

**Cause.** In the C interface, only `clustermap_process_events()` restarted the connections after an exception. An
exception elsewhere left the session in the middle of its effects, or with a query that was recorded but not sent.

**Fix.** Each C call that may send restarts the connections after such an exception: past maps, intervals, boot,
shutdown, failure reports, peering requests and status reports. A fetch is recorded only once it has started.
`std::bad_alloc` is now `io_error` in each C call. The cost is that the client is stale for about 1 s after such a call.

**Test.** `test_client_recovers_from_failed_allocations_within_a_fetch` in
`tests/integration/test_library_allocation_failures.py`. The other calls share `send_or_restart`, and have no test of
their own with failed allocations.
