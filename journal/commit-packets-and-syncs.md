# A commit's packets and syncs

Status: current. Commit: 93270e0.

## Problem

[One round trip](one-round-trip.md) gained nothing on a fast network. On one machine the commit p99 was 1.1 to 1.5 times etcd's,
on separate machines the p50 was 9 ms against 7, and the throughput was 9% below that of 0.2.

## Separate machines

Five members and a load generator on virtual machines of 4 cores, 200 commands/s, no fleet, alternating runs of 5 s, in ms.

| Build | p50 | p99 | The leader's packets/s |
| --- | --- | --- | --: |
| 0.3.0 | 8.8, 10.9 | 17, 20 | 5,600 |
| With the first five changes below | 7.2, 6.4 | 13, 11 | 3,400 |
| And zeros in the write-ahead log | **5.4, 5.9** | **8, 10** | 3,400 |
| etcd | 6.9, 6.7 | 121, 101 | |

Beside a fleet with rack relays, one later pair of runs had a p50 of 5.8 ms against etcd's 10.9.

## Changes

The first five were counted, but not timed apart: the runs of one build differ by more than any of them gains.

| Change | Gain by itself |
| --- | --- |
| A pair of members sends on one connection, not one for each direction | TCP acknowledged each message in a packet of its own. Now a fifth of the packets are bare acknowledgements |
| No commit notice to followers that count votes, and only the two fastest followers report at once | Up to 6 of the leader's 20 messages for each command |
| The leader's worker starts before the `Accept`s leave | Four sends leave the prediction's path |
| A thread writes `tokens.bin` | Each change of a token, 1% of the workload, had stopped all five event loops for two `fsync` calls |
| An epoch does not wake a follower's controller | Four wakeups for each command |
| Zeros in the write-ahead log | The median `fsync` falls from 1,504 to 586 µs on separate machines, and from 602 to 468 µs on one |
| Threads allocate the pages of the replica's shared store under load | From 6.4 to 1.5% of the leader's saturated loop |
| The worker encodes its outcome, and the table of unsealed writes keeps its size | Not visible in the rate. Parsing and encoding had 3% of the loop |

**The zeros had been [built and removed](commit-latency.md)** for gaining 0.2 ms. That machine's file system has no journal. With a
journal, each append also costs a commit of the journal. The price is unchanged: a synced sector that later reads as zeros looks like
a torn write, and only the progress marks expose it, as they do a truncated file.

## The trace

Temporary timestamps in each process, for a command at the leader's gateway. The follower is the last one among the first three
members to sync. Medians in µs, which do not add up to the median total. The tail is the mean from the 97.5th to the 99.7th
percentile. Clocks of separate machines are aligned by the shortest round trip.

| Hop | One machine | Its tail | Separate machines |
| --- | --: | --: | --: |
| The client wakes, and the gateway has the request | 226 | 391 | 1,100 |
| Dry run | 193 | 406 | 307 |
| The replica has the command and proposes it | 118 | 222 | 135 |
| The follower has it | 278 | 382 | 1,018 |
| Its worker executes it | 266 | 334 | 287 |
| It verifies the prediction | 61 | 161 | 41 |
| The store thread wakes and writes | 91 | 364 | 75 |
| `fsync` | 455 | 590 | 586 |
| The leader has the vote | 222 | 455 | 886 |
| The gateway has the result | 103 | 347 | 95 |
| The client has the answer | 188 | 238 | 912 |
| **Commit** | **2,594** | **3,889** | **5,938** |
| The slowest member learns, after the leader | 243 | 149 | 734 |
| It installs and seals | 55 | 175 | 59 |
| Its canary passes the epoch | 188 | 273 | 259 |
| Its last relay starts to publish | 170 | 243 | 201 |
| **From the scheduled send** | **2,958** | **4,144** | **6,689** |

On separate machines, the four crossings are two thirds of a commit. No type of command makes the tail: it is commands that meet.

## One machine

An idle machine of 32 cores, alternating with 0.2. The restart was measured two commits earlier.

| | This code | 0.2 | etcd |
| --- | --- | --- | --- |
| Commit p50, ms | 2.46, 2.24, 2.55 | 2.70, 3.04, 2.66 | 2.21, 1.98, 2.15 |
| Commit p99, ms | 3.85, 3.73, 4.25 | 4.54, 4.96, 4.09 | 3.64, 3.40, 3.71 |
| Commands/s (steal in cores) | 28,271 (0.1), 28,090 (0), 27,275 (0.3) | 28,919 (0), 25,217 (0.7), 28,856 (0) | |
| Server cores at that rate | 17.6 to 18.5 | 14.6 to 14.8 | |
| p99 under the poison flood, over normal; nine rounds | 0.99 to 1.17, median 1.05 | 0.98 to 1.10, median 1.05 | |
| Restart at the full budget, s | 5.4, 6.3, 5.1 | 5.0, 5.1, 6.6 | |

**The p99 is 1.06 to 1.15 times etcd's, and misses the target of 1.0.** The dry run and the execution, which etcd does not have, take
0.46 ms, and the medians differ by 0.25 to 0.4. A command also causes 130 wakeups, which this kernel packs onto few CPUs. Before the
zeros, giving each role a CPU of its own took the p99 from 3.83, 4.10 and 4.47 ms to 3.20, 3.37 and 3.36, beside an unpinned etcd with
3.24, 3.57 and 3.37. Pinning depends on the machine, so the product does none.

**The rate is 2 to 3% below that of 0.2.** The leader's loop is saturated. A seventh of the workload is fences and revocations, which
no longer wait for a seal, so an epoch has about 80 commands. In concurrent runs, a command cost 834 µs of CPU against 701: the relays
30 more, the store threads 27, the canary 15. Deferring the seals of frequent fences was not built, because a fence must not wait.

| The leader's saturated loop, before the last two rows of changes | Share |
| --- | --: |
| Sealing, of which the tree has 20% and the previous records 3% | 27% |
| The rest of installing, with the answers | 18% |
| Admitting and proposing | 11% |
| Writing to sockets, with TLS | 10% |
| The peers' messages; the worker's results; publishing | 7%; 6%; 4% |

Building the tree on another thread is the remaining large step. The apply worker would then limit the rate at about 35,000.

## Tried and not used

| Variation | p50 on one machine, ms | p50 on separate machines, ms |
| --- | --- | --- |
| None | 2.34, 2.55, 2.69 | 5.4, 5.9 |
| The `Commands` entry is written with its results | 2.48, 2.87, 2.61 | 6.8, 10.4 |
| The seal is written with the next command | 2.75, 2.64, 2.48 | |
| No immediate `fsync` after a fence, and other seals wait 50 ms for one | | 10.0, 6.1 |
| Polling for 3 ms | | 6.4, 10.1 |
| Scheduler slices of 100 µs for the replica, the gateway and the workers | 2.56, 2.75, 2.70 | |
| `SCHED_BATCH` for the other roles | 2.44, 2.79, 2.71 | |
| Transparent huge pages for the heap | 2.25, 2.78, 2.63 | |

Running the canary during the `fsync` would gain at most 0.26 ms and needs a speculative seal. It was not built.

## Mistakes

- **Prefetching a seal's writes** (3231e7e) took the tree's changes from 10.9 to 11.6 and 12.1% of the loop. The second search cost more
  than the overlapping cache misses saved.
- **Delayed reports slowed poison.** A divergence is decided only with every report, so the flood's median ratio rose from 1.07 to 1.23.
  A follower that has seen a wrong prediction now delays nothing for 10 s.
- **A test failed by chance and showed an old bug.** RocksDB parses a table file's properties before their checksum, and aborted at every
  start. The store now verifies them first, and a test damages each byte of a file in turn.

## The three bugs that only unit tests found

Each needs several faults in the right order within one election timeout. The simulation now ends some runs with one of two sequences
whose steps wait for the protocol's state. The unchanged checks find the three at the seeds 18, 137 and 1,028, and all 14 planted bugs
of result agreement by seed 4,240.
