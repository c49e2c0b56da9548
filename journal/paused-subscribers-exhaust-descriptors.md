# Paused subscribers detach the others from an agent with a low descriptor limit

Status: open. Found by a model testing the client library.

## Symptom

An unprivileged agent had an `RLIMIT_NOFILE` of 1,024 and 300 paused subscribers when a revocation started a generation.
A running subscriber was disconnected, was stale for up to 1.8 s, and could not attach again. The packaged unit's limit
is 524,288.

## Cause

From reading and unix(7): each paused subscriber holds a generation's descriptors in its socket. `sendmsg` fails with
`ETOOMANYREFS` once a user has more in flight than the sender's limit, and the agent takes that for a closed peer.

## Why it is open

No fix was attempted. Closing a paused subscriber's connection does not release what its socket holds. A connection
limit that allows for up to 25 descriptors each would refuse most subscribers of such an agent, also if none pauses.

## Test

`test_paused_subscribers_do_not_detach_a_running_one` in `tests/integration/test_library_limits.py`, an expected failure.
