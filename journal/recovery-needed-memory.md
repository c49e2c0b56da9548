# The library needed memory to recover from a lack of it

Status: current. Found by a model testing the client library.

## Symptom

An application used up its `RLIMIT_DATA` for a moment while epochs arrived. It aborted, on `std::bad_alloc` or a double
free, or its client stayed stale for good.

## Cause

- The handler that restarts the connections allocated, as did two destructors.
- protoc's code selects a oneof's field before it allocates it. The message's destructor then deleted an uninitialized
  pointer.
- The cache's thread dropped its batch, and later deltas followed a gap. Only injected failures showed this.
- protobuf counts a repeated field's string before it allocates it, if the string is moved in. The snapshot of a cache
  with fewer sections did that. Only injected failures showed this too.
- The timer that repeats a postponed query for past epochs could fail to start, for good. This is from reading.

## Fix

The restart's timer needs no allocation, and a failed detach from the agent's store is repeated. The build swaps the two
generated lines. The cache keeps a failed batch for a retry, the snapshot assigns its strings, and the restart repeats
the postponed queries. The delivery path has no new allocation or system call.

## What remains

protobuf does not promise exception safety, and a failed copy leaks its parts. The alternatives to the swap were larger:
schemas without oneofs, or an arena for every message.

## Test

`tests/integration/test_library_allocation_failures.py`, and `tests/unit/allocation/`, which also notices if the swap no
longer matches protoc's output.

A model auditing the release added `test_past_map_query_is_repeated_after_all_allocations_have_failed`, and saw it fail without
the repetition of the postponed queries.
