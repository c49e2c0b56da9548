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

## Results

`bench/failover/run-gray --directory /dev/shm`: the p99 in ms of each run, with 200 writes/s and 15 s of fault. The machine had 32 cores and
a load average of 130 to 260, so the normal p99 was 25 to 190 ms. The baseline is release 0.5, which has the parent's rules; the parent commit
itself was not timed. In the second table, the four clusters shared eight cores that most other work avoided.

| The leader is | 0.5 | The rule | etcd | Ratio of the medians |
| --- | --- | --- | --- | --: |
| Starved | 3,449; 524; 1,024 | 1,136; 819; 472 | 853; 6,095; 827 | 0.96 |
| Paused | 2,220; 734; 1,133 | 302; 222; 170 | 344; 338; 327 | 0.66 |
| 200 ms away | 917; 831; 852 | 271; 275; 245 | 656; 672; 650 | 0.41 |
| Limited to 1 Mbit/s | 6,485; 6,360; 4,599 | 5,208; 871; 352 | 12,325; 13,025; 12,805 | 0.07 |

| The leader is | The rule | Before the fault | From 3 s on | etcd | Ratio |
| --- | --- | --- | --- | --- | --: |
| Starved | 163; 325; 313 | 36; 25; 27 | 169; 33; 318 | 252; 199; 327 | 1.24 |
| Paused | 202; 198 | 34; 35 | 36; 54 | 327 | 0.61 |
| 200 ms away | 205; 317; 224 | 29; 39; 58 | 31; 43; 68 | 661; 627; 664 | 0.34 |
| Limited to 1 Mbit/s | 269; 276; 382 | 41; 41; 108 | 61; 103; 212 | 12,481; 12,435; 12,407 | 0.02 |

Single runs gave ratios of 0.33 for a flapping link, 0.09 for a restart loop, 0.09 for flushes of 50 ms, 0.01 for a stalled disk and 0.80 for
60 ms more round trip. The target of 0.5 is missed in two of the four main cases:

- **Paused.** The writes of the first 300 ms are 2% of the run, so the p99 cannot be below 150 ms, or 0.46, unless a single pause below the
  election timeout replaces the leader.
- **Starved.** Two of the three quieter runs had no election. The cause is not traced. Either the successors' own worst delay was above a third of the
  leader's, since four members and the load shared two cores, or the scheduler favours the replica, which mostly sleeps, while the worker and the
  gateway wait. In the second case, the health needs the time that a result takes.

The pessimistic successor has this price: on an overloaded machine the rule acts late, as in the first run of each row above.
An overload of 8,000 commands/s for 15 s caused no election.

When the leader and a second member stop together, with a cell's map and 1,000 commands/s but no subscribers, the first write succeeds after
0.39 to 0.41 s in three runs. The election starts at 0.37 to 0.38 s, and the new leader has its quorum 5 to 15 ms later.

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
