# One rule replaces a slow leader

Status: current. It replaces the rules of [commit progress](leader-without-commit-progress.md) and of
[lasting latency](lasting-latency-of-the-leader.md).

## Problem

A leader that was starved of CPU, paused, distant or throttled stayed in contact, and so stayed. At 200 writes/s, the p99 was 0.7 to
4.7 s for as long as the fault lasted. Three rules with absolute timeouts covered only the extremes: a disk lag of 1.5 s, a round
trip of 5 s, and one of 0.45 s for 10 s. None knew whether another member would be faster, and four places estimated sync times.

## Design

[src/paxos](../src/paxos/README.md#the-leader-rule) states the rule.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Who decides | The leader, by a transfer; the followers, by a pre-vote | Whoever can see the cause. A throttled leader's transfer waits behind its log, and a paused one sends none. Its own disk and the priorities need no majority, so they also work with a bare one |
| What is compared | Commit latencies; round trips and syncs | The latter, because only the leader has a commit latency. A round trip through both event loops covers the CPU without a probe of its own |
| When | After N slow samples; after a sum of lost time | The sum. Two pauses of 300 ms count like one of 600 ms, and a single silence still takes the election timeout |
| Noise | A higher threshold; a pessimistic successor | The successor counts with its worst value of 1 to 2 s, and the leader only with sustained delay. On an overloaded machine all members are noisy, so nobody qualifies |
| Where the priority is stored | The member's record; the Paxos configuration; a host record | The record, with a decimal copy in a host record: consensus decodes no map, and a change needs no new configuration |

## What failed

- **The load follows the leader.** If all links are saturated, every leader looks slower than every follower, since only it sends
  the log. An earlier attempt therefore elected twice where the test allows once. The old factor of 8 does not help after a first
  election at 0.3 s, because a queue of 20 s passes it twice more. A successor that is slow from the start now raises the tolerance
  for as long as its delay keeps rising. It stops there, so a later real fault is still found.
- **Large messages.** One command of 1 MiB on equally slow links looks like a throttled leader. While a message arrives in four or
  more parts, the old 5 s apply.
- **A pause counted twice.** The core's clock omits most of a pause, so the first echo after it showed the pause again as a round trip.
- **Old sync times.** Keeping them let one slow sync bar the highest priority from an idle cluster for good. Ignoring an idle disk
  caused an election among steadily slow ones. A sync now counts for ten times its duration.

## Changed test

`ShortPeriodsOfLatencyCauseNoElection` required that a leader stays whose latency rises to 2.5 s every 10 s, which the new target
forbids. That workload now expects exactly one election, and the name went to spikes of 150 ms.
