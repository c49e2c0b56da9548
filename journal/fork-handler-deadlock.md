# An application's `pthread_atfork` handler deadlocked with the library's

Status: current. A regression of [an earlier fix](forked-child-inherited-held-locks.md), found by a model testing it.

## Symptom

A C application guarded its client with a mutex, and locked that mutex in a `pthread_atfork` handler. It forked while
another thread connected, and 24 of 30 processes hung. With release 0.4, none did.

## Cause

The library's handler was registered later, so it ran first, and made each new `os::ForkBlocker` wait. The application's
handler then waited for the mutex, whose owner was creating one.

## Fix

A `fork()` excludes new blockers for at most 1 s. Registering the handler at load time was rejected: it does not help
after `dlopen`, and an allocator's handler could then run first and stop a thread inside a blocker.

Cost: such a collision delays both threads by 1 s. If a `fork()` with its handlers takes longer, and another library
thread then enters OpenSSL, the child can inherit a held lock, as in 0.4.

## Test

`tests/unit/os/fork_blocker_test.cc`.
