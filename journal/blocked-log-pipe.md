# A full log pipe blocked every role

Status: current. Found by a model testing reports.

## Symptom

The reader of the leader's standard error stalled, and its controller crashed. The supervisor never restarted it, so no
daemon booted, and no warning showed.

## Cause

Every role wrote its log with a blocking `write` on its event loop.

## Fix

A thread writes the log. The caller waits up to 50 ms for its line, so a crash normally loses none, and does not wait behind
an earlier one. Beyond 1 MiB, messages are counted and dropped. `O_NONBLOCK` would not do: it is shared with the parent, and
has no effect on a file on a stalled disk. The worker may have no thread outside its seccomp filter, so it and the children
of `fork()` drop a message unless standard error is writable.

## Cost

One thread for each process that has logged, and two thread switches for each message.

## Test

`tests/integration/test_blocked_log.py`.
