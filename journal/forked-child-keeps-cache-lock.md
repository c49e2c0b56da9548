# A forked child kept the cache's lock

Status: current. Found by a model testing the client library.

## Symptom

A process forked a worker that never used the client, and exited. Its successor got `cache_locked` for as long as the
worker lived, and the agent kept the dead parent's session.

## Cause

A child shares `flock` locks and sockets. Only destroying the inherited client released the lock.

## Fix

A `pthread_atfork` handler replaces the lock's descriptor and the agent's socket with `/dev/null` in the child. A POSIX
record lock is not inherited, but any `close` of the file in the process would release it, and earlier releases would
not see it. A direct connection is still inherited.

## What a model testing the fix found

The child kept the list of descriptors. If it closed them, reused their numbers and forked, its own files became
`/dev/null`. The handler now clears the list (`test_second_fork_keeps_the_descriptors_that_the_child_has_opened`).

## Test

`test_forked_child_keeps_neither_the_cache_lock_nor_the_session` in `tests/integration/test_library_process.py`.
