# Admission at the leader

Status: current. Commit: f8f6704.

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

## The rules, as of release 0.3

A record costs 108 units to
read, 208 to find and 408 to write. A command gets 100,000 units, 200 per byte of its body, and an amount that depends on
its type and the records that it affects, up to 100 million. The module rejects a request that needs over 60 million with
`limit_exceeded`. A query or a dry run gets 2 billion.

The leader admits commands by the fuel limit of their dry run. Once its own worker has executed one without a fault, that
command counts as 16 times the fuel that it used, between 50,000 units and its limit. A *flow* is the priority commands, or
the other commands, of one principal. The others wait at the leader, where flows take turns by fuel.

| Commands without a result | Limit |
| --- | --- |
| All flows | `max_unresolved_fuel`, `max_unresolved_commands` and `max_unresolved_bytes` of the table `[replica]`: 190 million, 16,384 and 16 MiB |
| One flow | 75% of these, or one command |
| Reserve for priority commands | A further 25%; 6% for one flow |
| One flow, by number | 32 at first. It doubles with each round trip while the flow needs more, and is 1 after a costly fault |
| The controller, and each principal's cluster operations | They never wait. 16,384 commands or 64 MiB, then `overloaded` |

Some faults after commit take longer than any valid command. The leader charges each result to its flow, whether or not
the sender still waits. A flow has `fault_burst` tokens (table `[gateway]`, default 64), which grow by 6 a second and by one
for every ten applied commands; the first 24 of each second earn one more each. A body that keeps faulting between the
flow's valid commands, more than twice a second, is refused for a minute, so that it uses no more of their tokens.
While the tokens are negative, one command of the flow at a time is delayed, by up to 3 s, and one
that is concurrent or would wait longer gets `fault_rate_limited`. A new leader starts every flow with all its tokens.

| Result | Tokens |
| --- | --- |
| `sandbox_failure` | 16 |
| `divergent` | 8 |
| `memory_exhausted` | 4, and its fuel |
| `fuel_exhausted`, `timeout` | 1 for each 500,000 units of fuel: about 0.4 for a small command, 200 for the largest |
| Any other | 0 |
