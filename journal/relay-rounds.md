# Why 0.3 was slower than 0.2, and the revised rounds

Status: current. Commit: 9e75fbd.

## Problem

With [the loop of 0.3](delivery-delay.md), one machine had a p99 of 170 to 301 ms at 64,000 direct subscribers against 129 with 0.2, and
595 against 85 to 133 with 2,200 agents. Relays that fed agents took 4.6 cores against 2.6. On separate machines, members without
relays settled at rounds of 100 to 150 ms, and rack relays degraded when their agents were short of CPU.

An experimental build read its constants from shared memory and logged each update of the loop, so one fleet ran many variants for
4 or 5 s each. **Each cell is one such phase or run**, as p50 / p99 in ms. One machine is 32 idle cores with at most 0.2 of steal.

## Causes

**1. A timer for every two writes.** The slack was a hundredth of the round, and a timer's wakeup costs several writes. At least 16
writes now share one. With 2,200 agents and a fixed round of 25 ms:

| | Propagation | Relay cores | Agent cores |
| --- | --- | --- | --- |
| As in 0.3, with announcements every 100 ms | 36 / 92 | 5.8 | 12.6 |
| Half the probes and announcements | 33 / 98 | 5.3 | 12.1 |
| **16 writes for each wakeup**, with all probes | 31 / 71 | 3.3 | 11.1 |
| The whole round at once | 34 / 66 | 2.9 | 10.9 |

**2. The local limit left no reserve.** The scheduler favours a woken agent, so agents answer promptly while busy processes, such as
replicas and the simulator's observers, wait for a core. The limit of 3 ms and 16 writes ran 26 of 32 cores.

| Round, ms | 35 | 25 | 18 | 11 to 13, chosen by that limit |
| --- | --- | --- | --- | --- |
| Propagation | 41 / 60 | 31 / 71 | 27 / 92 | 63 / 147 |
| p90 of the queueing delay, ms | 1.2 | 1.2 | 1.6 | 4.7 |

No limit on the delay separates that from 2,200 direct subscribers, which show 1.9 ms with 21 cores idle. A limit of 1.8 ms and 2 writes drove the
round to 100 ms on a busy machine. With 1.7 ms and 5 writes it stayed at 16 ms and gave 56 / 148, against 29 / 55 for a fixed 20 ms. So each local
agent now adds at least its cost, 180 us, to the round, and the limit is 2 ms and 8 writes. The idle meter of 0.2 was not restored: beside unrelated
builds, 0.2 had a p50 of 121 ms at 2,200 direct subscribers, and 0.3 had 42.

**3. The limit was discontinuous at the interval.** Just above it, the permitted delay rose from 3.5 to 50 ms, so by calculation one
update cut the round by a fifth. At 64,000 direct subscribers a fixed round of 85 ms gave 200 / 334, and 100 ms gave 147 / 211. A delay
between the two limits now holds the round at the interval.

**4. The simulator paid for each epoch.** For every epoch of every direct subscriber it took a lock, read the clock and made two lookups.
With 165 epochs per second in place of 100, its processes took 11 to 12 cores against 10.1 and queued for 22 ms at p90. It now records
the epochs of one write together. This is a gain of the measurement, not of the product.

**5. The round outlasted the start of the fleet.** Probes wait behind handshakes, and the loop had no input without epochs. The load began
with rounds of 9 ms at 2,200 direct subscribers, 174 ms at 64,000 and 219 ms on separate machines, and its first half second set the p99.
The write rate now does not fall while downstreams join, and a long round decays without samples.

**6. Mirrors fed back.** A subscriber asks its standby for deltas when its feed is 125 ms late. A round near that switched mirrors on, which
doubled the count of downstreams and so the round. This is inferred from a member's packet rate. Mirrors now have their own tier, which the loop
neither counts nor probes, and whose interval is the round times the round over 10 ms.

**Wrong guesses:** that a periodic pass over all downstreams, the canary or compactions made the tail. `collect_status` and `append_probe` were
1.3% of the members' profile. The status is now reused among the five gateways that ask for it, the next downstream is prefetched, and a due slice
is posted without a timer. Steal hid the gain of each of these three.

## Members without relays

Five members and 2,200 agents on 55 machines, three of which lost over 2 cores to steal. Only rows of one series compare.

| Series | Variant | p50 | Median machine's p99 | Commit p50 |
| --- | --- | --- | --- | --- |
| 1 | 0.3, with a limit of 8 writes | 156 | 198 | 13 |
| | The whole round at once, every 50 ms | 92 | 110 | 18 |
| 2 | The same every 40 ms; with announcements every 400 ms | 127; 102 | 199; 124 | 60; 23 |
| | The same, with the round at four times the median delay | 124 | 259 | 43 |
| | Spread over 40 ms in batches of 16 | 93 | 127 | 10 |
| 3 | Spread, with a limit of 2 ms and 16 writes, before cause 5 was removed | 57 | 173 | 15 |
| | 4 ms and 32 writes | 113 | 167 | 40 |
| | A fixed round of 25 ms, whose median delay is 1.5 ms | 48 | 95 | 11 |
| | etcd | 96 | 188 | 41 |

**Bursts were a wrong guess** from the first series: Paxos waits behind them. The limit is 0.5 ms and 16 writes, which aims at the last
fixed round. It permits a longer queue in front of Paxos than 0.3 did, 2.0 against 0.8 ms on the simulated link. Rarer announcements were not taken,
because a failover waits for one.

## Racks

A limit in writes lets each of many small relays queue a whole round, and paces a relay whose agents are slow for reasons of their own. It is now
16 ms and at most a quarter of the round.

| | 0.3 | Now |
| --- | --- | --- |
| Simulation, 96 agents of 6 racks on one processor: its median queue; the worst lag | 25; 92 | 13; 70 |
| `taskset` with 4 cores for 188 agents and their rack relays, alternating on a busy machine. Other changes made agents and commits cheaper too | 500 / 1,281; 36 / 138; 42 / 124 | 57 / 305; 30 / 51; 37 / 69 |
| Separate machines, the median machine's p99 with; without the loop | 33 to 39; 32 | 21.6; 21.6 |

A limit of 8 ms, with mirrors at every eighth round, failed: the median machine's p99 rose to 61 ms, because the mirror is what hides a briefly slow relay.
With machines that lose 2 cores to steal, the fleet's p99 was once better with the loop (184 against 337) and once worse (138 against 106).

## Result

[The fleet's trace](fleet-trace.md#one-machine) has the result on a quiet machine. These earlier runs alternated with ad3a4a8, with 10 s of the reference workload for the first case and
14 s for the others. Other tenants took up to 21 of the 32 cores, so they rank nothing. The steal is in parentheses.

| Case | ad3a4a8 | 9e75fbd |
| --- | --- | --- |
| 2,200 direct | 9.3 / 16.3 (0.1); 24 / 45 (9.5); 24 / 80 (10.2) | 120 / 257 (17.0); 39 / 87 (11.2); 23 / 42 (7.4) |
| 64,000 direct | 1,319 / 2,070 (15.9); 1,944 / 3,835 (16.6); 1,006 / 2,147 (10.9) | 2,514 / 3,730 (20.6); 479 / 841 (8.7); 311 / 492 (3.1) |
| 2,200 agents | 491 / 1,506 (17.3); 361 / 1,062 (15.7); 157 / 437 (12.0) | Ended by the series' timeout; 127 / 464 (8.9); 74 / 275 (3.6) |

etcd with 2,200 watchers and 10 ms batches had 36 / 98 (12.1), 26 / 65 (10.1) and 18 / 33 (2.5).

These single runs had at most 0.3 cores of steal, but are of intermediate builds:

| Case | ad3a4a8 | Intermediate build |
| --- | --- | --- |
| 2,200 direct | 9.2 / 15.2 | 9.3 / 19.6 with cause 5; 8.8 / 14.6 for a phase without pacing or a rack failure |
| 64,000 direct | 115 / 139 | 133 / 225 with causes 4 and 5 |
| 2,200 agents | 31 / 149 | 29 / 55 for a phase with a fixed round of 20 ms, without the load's start or a rack failure |

With agents, the load's first half second takes over 200 ms in both releases, for an unknown cause, and sets the p99 of a short run.
