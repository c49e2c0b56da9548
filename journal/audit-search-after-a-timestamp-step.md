# The audit trail since a time omitted commands after a backward step of the timestamps

Status: replaced by [an index](audit-search-by-highest-timestamp.md). A lead from a model that recorded client histories, confirmed by another model with a stepped clock.

## Symptom

After the leader's clock stepped back by 1 s, `GET /v1/commands?since=TIME` omitted the command whose timestamp was `TIME`.

## Cause

The gateway bisected the timestamps, which are not monotonic. A leader uses its own clock within 500 ms of the majority's, so a change
of leader can also step them back by 1 s.

## Fix

Bisection looks for a time 1 s earlier, and a linear scan finds the first command from there.

By reading, a larger step needs a timestamp that was ahead: it is an upper bound, which is wide after delayed status messages or with a fast
clock in a bare majority. The search may skip such a command, but only if it was proposed before `TIME`, since no timestamp is more than 500 ms early.

Monotonic timestamps were rejected: one wrong timestamp would extend the lifetimes of all later tokens and fences.

## Cost

Such a request also reads up to 1 s of the audit trail.

## Test

`test_audit_trail_since_a_time_lists_the_commands_before_a_backward_step` in `tests/integration/test_clock_skew.py`.
