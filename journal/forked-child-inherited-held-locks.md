# A forked child's new client deadlocked

Status: current. Found by a model testing the client library.

## Symptom

A process forked within 3 ms of creating a client. In 3 of 28 runs, a child's own client never returned from its
constructor, or never connected.

## Cause

The parent's network thread was in a TLS handshake, so the child inherited a held lock of OpenSSL, or glibc's time zone
lock. The deny list's mutex, the global locale's mutex and the guards of function-local statics were exposed too.

## Fix

`os::ForkBlocker` makes `fork()` wait, through `pthread_atfork`. It surrounds each of these uses, also the freeing of
OpenSSL's objects and of a library thread's OpenSSL state. Encrypting a record takes no lock, and needs no blocker.

One blocker around the whole event loop was rejected without being built: the loop can wait for other threads, calls a C
application's callbacks, and forks for [trials](past-map-trials.md). The handlers are registered at the first use, not at
load time, so that they run before those of an allocator, which a blocking thread may still need.

Cost: `fork()` waits for a running step of a handshake, or for the loading of the CA file. Locks that the application's
own calls of OpenSSL hold are not covered.

## Test

`test_library_is_safe_during_exit_and_fork[forking-client]` in `tests/integration/test_library_process.py` intercepts
every `pthread_rwlock_t` acquisition during a client's life, and forks while it is held. The original script had no hang
in 150 runs with an agent and 150 without.
