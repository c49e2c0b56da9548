# Admission at the leader

## Problem

The leader bounded only the sum of all fuel limits, at 16 billion, and refused everyone at that bound. Each gateway charged
the faults whose results it delivered. One token on 10 connections kept eight commands of 2 billion units in the log, and
their `timeout` results were never charged.

## Design

The leader sees every result, whoever waits, so the fault allowance moved there and the gateway's was deleted. Commands
queue by flow instead of being refused: a bound of under a second of work is only a few hundred small commands, fewer than
1,000 writers have in flight. Fuel does not bound a worker crash, so each flow also has a window that starts at 32.

While a rolling upgrade still has an old leader, a new gateway has no fault allowance. We accepted that rather than keep
two limiters.

## Why the poison flood doubled the p99

We expected worker crashes, since five gateways each had a whole allowance. Floods of one kind at a time, 7 s each on a busy
machine, against 200 valid commands/s, with one allowance for the cluster:

| Flood | Results after commit | Commit p99 in ms |
| --- | --: | --: |
| None | | 11 to 23 |
| Traps before commit | | 11 |
| Worker crashes before commit | | 9 |
| Traps after commit | 710 | 25 |
| Worker crashes after commit | 9 | 22 |
| Divergent results at 0.25 tokens | 426 | **3,350** |
| Divergent results at 8 tokens | 15 | 25 |

The cause was `divergent`. It was priced like an ordinary trap, but the leader waits for the slowest replica, commits a
rejection, and every replica forks a new worker and recomputes what followed. It also passes admission at every stage, so it
is three times as frequent as any other kind. `bench/poison/flood.py` then gave p99 ratios of 1.44, 1.30 and 1.93 (30 s,
load average 38 to 77), after 3.03, 5.14 and 3.59 with only the move to the leader (12 s, load average 40).

The fault test found that one divergent command stopped all writes for 1.8 s behind a follower on a slow link. Three different
results cannot come from one faulty replica, so the leader now waits only 250 ms for further ones.

## Throughput

1,000 closed-loop writers, commands/s, busy machine:

| Build | Runs | The previous release, alternating |
| --- | --- | --- |
| A command with dependent records counts as the largest limit | 7,912; 7,335 | 30,177; 29,994 |
| It counts as its estimate, and at least 4 million | 19,824 | 21,518; 25,113 |

The first was meant to cover a map that has more dependent records at apply than in the gateway's dry run. But 3% of the
workload's commands are of those types, and each emptied its flow. The floor of 4 million bounds such commands to 35 in the
log instead of one. Afterwards, three alternating pairs with and without any bound on fuel gave 13,103 and 7,992, 5,934 and
6,545, and 7,359 and 7,055: noise.

The floor let several of the longest loops into the log whenever a gateway lagged, so the largest limit is back, and is counted
only until the leader has executed the command; see [commit-path.md](commit-path.md).

## Floods

`python3 -m limits floods`, busy machine (load average 40 to 90). The slowest of another principal's fences, and of the boots:

| Flood | Fence | Boot |
| --- | --: | --: |
| None | 0.02 s | 0.05 s |
| Wide grants | 0.69 s | 0.70 s |
| The longest loop over a host call | 0.06 s | 0.10 s |
| The longest empty loop | 0.09 s | 0.09 s |
| 32 finalizations of the active module, with its code in the log | 0.46 s | 0.34 s |
| The same, with the code dropped by the leader, at three times the rate | 0.20 s | 0.37 s |
| Fences on 50 connections | 0.05 s | 0.09 s |
| Worker crashes on 200 connections | 0.03 s | 0.07 s |

**Counting only the fuel used was too little.** A batch of wide grants spends most of its time after its execution, in
replication and sealing, so such batches queued ahead of another principal's fence: the slowest fence took 4.1 s (up to
16 s in other runs on a busy machine). Counting 16 times the fuel used, up to the limit, gave 0.35 and 0.34 s.
