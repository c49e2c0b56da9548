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

## Fix

The restart's timer needs no allocation, and a failed detach from the agent's store is repeated. The build swaps the two
generated lines. The cache keeps a failed batch for a retry. The delivery path has no new allocation or system call.

## What remains

protobuf does not promise exception safety, and its repeated fields were not examined.

## Test

`tests/integration/test_library_allocation_failures.py`.
