# How a subscriber knows that it is fresh

Status: current. Commit: 6d18735.

## Problem

`stale` was a bit in the heartbeat, plus a timer on silence. Both travel with or behind the data. With the link between a
relay and a subscriber limited to 1 kB/s, the old library reported fresh while it lacked epochs that were over 3 s old
(`test_subscriber_failover.py`), because bytes kept arriving. After SIGSTOP it read old heartbeats as new.

## Options

| Option | Result |
| --- | --- |
| A timestamp in each heartbeat | Not built: it compares two wall clocks |
| One round trip, then heartbeats with the relay's monotonic time | Not built: an earlier round trip bounds no later message unless both clocks keep their rate through every pause |
| **A nonce for each confirmation** | Needs only the subscriber's clock. The nonce is the time of the request, so there is no table of requests |

A request is due when the confirmation reaches an age, not at a fixed period. A client then asks 0.6 times per second,
and more often only while an election or a lag keeps the age up.

Cost with 3,740 clients and 260 daemons at 200 commands/s, fixed write intervals, the same new cluster, alternating runs,
busy machine. The new simulator also has the new record store, so its gain is not this change's alone.

| Subscribers | Simulator, cores | Relays, cores |
| --- | --- | --- |
| Version 1, sharing frames inside the library | 1.30, 1.25, 1.22 | 1.83, 1.73, 1.55 |
| Version 2, sharing frames in the simulator | 1.08, 1.07, 1.04 | 1.81, 1.85, 1.62 |

## Against a relay of version 1

It has no confirmations. Staying stale would stop every relinked program during an upgrade, and trusting its bit would
keep the wrong answer. Its only read barrier is for a hello with an unknown key, at the cost of a handshake each time.
But it passes `get_past_epoch` to its replica, so "epoch N does not exist" is a round trip over every link up to there.
Under load the next epoch always exists, so the request looks ahead by half of what the last interval delivered.

All 4,000 subscribers stayed fresh at 200 commands/s on an old cluster, whose relays used 2.03 instead of 1.48 cores
(one run). What remains on trust is a follower that claims quorum while it lags. An old relay whose replica hangs answers
the request with `unavailable`, so the subscriber leaves it at once.

**That remainder was the original wrong answer, and the probe is removed** (it is in 8a4e9e2). With the real 0.1 binaries
and a follower behind 30 kB/s, a new library was fresh at epoch 5 when epoch 8 was over 3 s old. Asking a majority of
old relays would triple the connections, and proves nothing, since each may lag. The barrier of a refused hello is a
proof, but 64,000 subscribers would need 40,000 handshakes per second. A new library is therefore stale on an old relay,
says why, and prefers any new one. The price is an order of upgrade: libraries last.

## What the simulation found

- **Wrong guess: a later epoch inherits the confirmation of an earlier one.** That holds only along a chain of parent
  hashes. In one seed of 1,600, a daemon was confirmed by its standby in a new history, and then got a snapshot with a
  higher number from a relay that still had the discarded one. A snapshot now voids the confirmation time. The seed
  appeared only after a fault was added that cuts a member off from its peers but not from its subscribers.
- After that fix, 10,000 seeds passed.
- Ten other planted bugs were each caught within 21 seeds; see `plant_bugs.py`. That bug needs 1,158. A relay that skips its
  check of the cached hash was not caught in 200 seeds, because the subscriber compares the confirmed hash too.
