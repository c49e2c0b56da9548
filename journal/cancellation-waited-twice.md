# A cancellation's 5 s started again

Found by the fault test's scenario with bulk writes, in one run on a busy machine: `waiting_writes_time_out` saw a cancellation
end as `unknown` after 8 s.

## Cause

Since [a cancellation no longer shares a refusal](cancellation-rejected-then-applied.md), one that waits for an open command is
queued when that command is refused. It got a new 5 s there, behind later bulk writes. A member repeats an unanswered request, so
the open command can also be the cancellation's own first attempt. The run's files were gone, so its route is from reading.

## Fix

The leader keeps each submission's start time, and the queued cancellation gets the rest of its 5 s, or at least 250 ms. No cost
was expected, and none was measured.

## Test

`test_wait_of_a_cancellation_does_not_start_again_when_its_command_is_refused` in `tests/integration/test_propagation.py` gets
`timeout` without the fix.
