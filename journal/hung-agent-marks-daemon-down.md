# A paused agent got its healthy daemon marked down

Status: current. Found by a model testing the object store.

## Symptom

While one agent was paused, the peers reported its daemon for lagging by 3 s.

## Cause

The library pinged the agent only once the store was stale, and then waited 2 s: up to 5 s in all.

## Fix

A daemon pings once the confirmation is 1.5 s old, which a healthy agent does not reach, and waits 0.7 s. It thus
connects directly within 2.2 s. Clients keep the longer times, because they are many and nobody reports them. Cost: an
agent that is busy for that long loses its daemons until it answers again, and without quorum each daemon pings every
0.7 s.

A model testing delivery found a further cost: 2 to 4 of 12 pauses of 1.4 s detached the daemon, which was then stale
until its direct connection was confirmed (milliseconds on loopback). The previous release stayed fresh. Keeping the
agent's confirmation would be unsafe, because the agent confirms barriers for a daemon that has left. Connecting directly
before closing the attachment would be safe, and is not implemented.

A model testing the library found another route: an agent that hangs for 1.6 s and then exits, as in a core dump. The
daemon then waited a further 1 to 2 s for its restart. That wait now also ends 2.2 s after the last confirmation.

## Test

`tests/unit/client/source_state_test.cc`, and
`test_daemon_leaves_a_hung_agent_before_a_client_does` in `tests/integration/test_delivery_faults.py`.
