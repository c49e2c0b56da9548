# A library call in an exit handler overwrote the heap

Status: current. Found by a model testing the client library.

## Symptom

A C daemon that shut down in an `atexit` handler found a TLS record in one of its own buffers, in 8 of 8 runs.

## Cause

`exit()` destroys the calling thread's `thread_local` objects before it runs the handlers. The library kept two TLS
buffers, a decompression context and decoded certificates in such objects. The fix for
[a client in a global variable](global-client-at-exit.md) had covered only closing. Two function-local statics, an empty
epoch and a key prefix, were also used after their destruction.

## Fix

`os::get_thread_object` holds all per-thread objects that have a destructor. It never destroys those of the main thread,
and gives another thread temporary ones once its own are gone. The empty epoch is never destroyed, and the prefix is no
longer static. The variables were listed from the symbol table of `libclustermap.so`.

## Test

`test_library_is_safe_during_exit_and_fork[exit-handler-client]` in `tests/integration/test_library_process.py`. Without
the fix, the handler never gets its map.
