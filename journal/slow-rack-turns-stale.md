# Bulk writes let the slowest rack's daemons turn stale

Status: superseded by `steady-rates.md`. Found by a model reading the journal and the manual.

## Symptom

In the feed's simulation, one rack that applies 2,000 changes/s was 18 s behind after 20 s of a burst of 10,000.

## Cause

The leader ignores the worst rack, so that a stalled one limits nobody. Its signal could not tell slow from stalled.

## Fix

Relays also list the delays of the connections that have answered a probe at least 40 ms late within 2 s. A stalled host
was prompt until it stopped. If most of a rack's connections have such a delay above 150 ms, a second rate falls by 15%
every 25 ms, and otherwise it recovers slowly. It stops at 300 changes/s beyond the guaranteed rates, because a rack's
relay may lie. The same burst then has a worst lag of 1.3 s at 1,211 changes/s.

The first attempt used only the delays that answers had measured. It failed, because each answer of an overloaded host
takes five times as long as the last, and the rate recovered between them.

Cost: bulk writes run below the pace of the slowest rack. A rack that is slower than the floor, or one slow host, can
still turn stale.

## A regression of the fix

A model reviewing changed tests found that a rack at 100 changes/s now held writers to 1,310 changes/s, where 0.4's test
required 8,500. That rack turned stale all the same, because the leader admits 300 changes/s without pacing. A relay now
measures the bytes of deltas that a connection has applied between two answers, and counts one below that rate as stalled.
The original workload gets 9,320 changes/s again. Cost: a relay computes each delta's size once more.

## Other capacities

A model that varied the rack's capacity found that the fix depended on it. At 3,000 changes/s the rack was 22 s behind
after 30 s: its daemons switched to relays that had seen no late answer, so the rate recovered. The leader now counts a rack
as slow while it lags, for 10 s after its last late answers, and starts that rack's rate at 1,000 changes/s. Eight capacities
from 1,300 to 9,000 then lag by at most 2.6 s. At 1,100 and below, the backlog of slow start still makes the rack stale, and
`KeepsARackJustAboveTheFloorFresh` is expected to fail.

Cost: a rack that is slow only briefly reduces bulk writes for a few seconds.

Another model varied the load, in simulation only. With batches of 1,000, racks at 1,500, 2,000, 5,000 and 8,000 changes/s lagged
by 4 to 8 s within 12 s. A rack that fell to 1,500 or 2,000 during a burst lagged by 7 s and 3.4 s.

## A backlog got no probe

A relay appended a probe only to a write that left nothing unsent. A daemon whose backlog began after a prompt answer was never asked
again, so it counted as stalled and the leader did not slow down at all. Such a write now queues the probe behind its last frame, if
the downstream is in the daemons' tier and has answered before. That sample does not lengthen the rounds.

Worst lag in seconds within 20 s of the simulation, before and after:

| Changes per command | Capacity 900 | 1,100 | 1,500 | 2,000 | 3,000 | 5,000 | 8,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | 19, 19 | 7.5, 7.5 | 0.6, 0.6 | 0.6, 0.6 | 2.6, 1.4 | 0.7, 0.6 | 0.6, 0.3 |
| 1,000 | 19, 19 | 15, 15 | 8.1, 8.1 | 4.5, 4.5 | 0.7, 0.7 | 16, 2.1 | 6.1, 0.5 |

The slower racks stay open. Until its first late answer, a rack equals a stalled one, which must limit no writer. Slow start had
admitted over 4,000 changes by then, which a rack at 1,100 changes/s cannot apply in 3 s. A slower start would break the rate
that `IgnoresAStalledRackAndAStalledHost` requires. `KeepsAVerySlowRackFreshUnderLargeBatches` is expected to fail.

## Why one slow link stays open

A fresh daemon has every epoch that is 3 s old, and a grant's random key cannot be compressed. A link below the rate of
admitted writes therefore forces either staleness or slower writers. In `test_slow_host.py` the link carries 10,000
bytes/s, and the manual promises each flow 38,400 bytes/s (300 changes) without a wait, so no admission rule keeps both.
For a faster link the leader could follow the slowest host, but that is the bug that
[one host limits all writers](slow-host-limited-writers.md). No code was changed. Such a daemon correctly reports stale.

## Test

`KeepsTheDaemonsOfASlowRackFresh`, `KeepsASlowRackFreshUnderLargeBatches`,
`KeepsASlowRackFreshWhoseDaemonsSwitchTheirRelay`, the two tests of the floor, and 0.4's
unchanged `IgnoresTheWorstRackAndAStalledHost` in `publication_control_test.cc`.
