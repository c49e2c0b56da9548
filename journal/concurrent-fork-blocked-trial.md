# An application's fork() blocked the library's event loop

Status: current. Found by a model testing the client library.

## Symptom

After a SIGKILL during indexing, an application started while another of its threads forked workers.
`clustermap_process_events` did not return.

## Cause

A [trial](past-map-trials.md) ended only at the hang-up of a pipe, and a worker had inherited the write end.

## Fix

While a trial runs, `waitpid` also checks for its exit every 100 ms. A pidfd would need a system call that an
application's seccomp filter may forbid.

## Test

`AConcurrentForkDoesNotBlockATrial` in `tests/unit/client/crash_guard_test.cc`.
