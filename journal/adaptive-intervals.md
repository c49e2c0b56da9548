# Fixed or adaptive intervals

Status: superseded by [One delivery delay and two control loops](delivery-delay.md) and [Commit in one round trip](one-round-trip.md). Commit: 1d6d51a.

## Problem

With a 10 ms seal interval and writes 22 ms apart, a fleet of 2,200 connections waited 39 to 43 ms for an epoch that its
relays could have written in 2 ms. Shorter fixed intervals cannot be the default: they saturate a machine with 64,000
connections, or with 2,200 agents.

## Roofline

A relay process has 110 of 2,200 connections.

| Receiver | Write | Receiver's cost | One round, on one process | One round, on the whole machine |
| --- | --- | --- | --- | --- |
| Polling direct subscriber | 11 to 13 us | 11 us | 1.4 ms | 0.05 core-seconds |
| Agent | 26 us, because it wakes a process | 85 us, and 11 us for each command | 2.9 ms | 0.24 core-seconds |

The agents' row is a fit to three runs with 152 agents on a busy machine, at 34, 89 and 129 wakeups per second. The
design experiment had 41 us. With standby announcements, readers and members, 2,200 agents need about 11 cores and 0.28
more for each round per second, so 32 cores carry at most 50 to 60 rounds per second. The direct fleet can have every one
of 200 epochs at once. The relay's own load does not tell these two apart; the machine's does.

## Design

- **Writes.** The old intervals remain as upper bounds. Before them, a token bucket permits writes for 45% of the
  process's time. When it is empty, the subscribers are served in turn, so the last one waits one round, not an interval
  and a round.
- **The machine.** While less than `min_idle_percent` of its CPU time is spare, a minimum round time grows. All relay processes sample
  `/proc/stat` at the same moments and so reach the same value. It is at most 1 ms for each subscriber on the same
  machine: without that bound, unrelated load would delay remote subscribers by up to 100 ms and gain nothing.
- **Seals.** Relays ask for an interval with their read barriers, and members pass it on in their status. It is a quarter
  of the round, between 2 and 10 ms, with 8 ms of credit. While the machine stretches the round it may reach 25 ms. It was
  half of the round at first, because a profile gave 52 us per wakeup and 41 per epoch, but that counted the cost of the
  writes, which no interval changes. [Measured](host-agent.md#the-cost-of-a-wakeup), a further epoch costs 9 us. Standby announcements then
  also slow down, from 100 to at most 200 ms.

## What each part gains

Five members with one relay process each and 550 direct subscribers, 200 commands/s, 10 s, three alternating rounds on a
busy machine (load average 70 to 170). One simulator process held all subscribers, and limits the last row.

| Seal | Writes | p50, ms | p99, ms | Commit p99, ms | Relay cores | Epochs/s |
| --- | --- | --- | --- | --- | --- | --- |
| 10 ms | Fixed | 36, 32, 33 | 54, 46, 44 | 19, 12, 12 | 0.36 to 0.42 | 81 to 90 |
| Adaptive | Fixed | 33, 37, 30 | 75, 53, 41 | 29, 19, 10 | 0.36 to 0.42 | 88 to 94 |
| 10 ms | Adaptive | 15, 19, 13 | 32, 41, 28 | 16, 18, 8 | 0.46 to 0.59 | 84 to 91 |
| **Adaptive** | **Adaptive** | **10, 13, 9** | **29, 29, 30** | 10, 14, 8 | 0.75 to 0.96 | 171 to 184 |

The second row equals the first by design: fixed writes report a long round, so the seal stays at 10 ms. The price of the
last row is twice the relay CPU and twice the epochs, taken only from CPU time that is spare.
`replica.seal_interval_ms = 10` and `relay.write_time_percent = 0` select the first row.

The scheduler alone, in virtual time (`SchedulingTest`), from an epoch's arrival to its last write:

| Case | p99, ms | Time spent writing |
| --- | --- | --- |
| 110 subscribers at 13 us, fixed | 22.7 | 6% |
| The same, adaptive | 1.6 | 25% |
| 1,000 subscribers, 1,000 epochs/s | 29.2 | 45% |
| 110 agents, whose round takes 10 ms of the whole machine | 18.1 | 21% |
| The same with 33 ms | 47.0 | 6% |

With 3,200 subscribers on one process, as at 64,000, old and new ran side by side on a busy machine: p50 110, 109, 111
against 110, 109, 110 ms, and p99 135, 123, 133 against 123, 129, 147. The new relay takes 6 to 10% more CPU, which
coincides with 2,200 confirmation requests per second.

## On an idle machine

`bench/run propagation --cases clustermap --subscribers 2200 --duration 8`, three alternating rounds, 16 load processes,
steal at most 0.01:

| Intervals | p50, ms | p99, ms | Commit p99, ms | Relay cores |
| --- | --- | --- | --- | --- |
| Fixed | 33.1, 34.3, 34.5 | 40.3, 41.6, 41.4 | 5.1, 4.9, 5.6 | 1.4, 1.4, 1.5 |
| **Adaptive** | **10.0, 10.5, 10.7** | **17.8, 19.6, 18.9** | 7.8, 8.6, 8.8 | 4.3, 4.3, 4.5 |

The price is three times the relay CPU and 3 ms of commit p99. Direct subscribers pay too: 30 client processes use 0.55
cores, against 0.25 with version 0.1.

With 2,200 agents, steal spoiled the comparison. Fixed intervals gave a p50 and p99 of 195 and 1,522 ms at a steal of 5.8
(one run), and adaptive ones 68 and 385 ms at 4.9, and 129 and 353 ms at 8.4.

## What failed

- **Only the relay's own time.** The guess was that preemption would stretch its writes when the machine is full. But on
  a busy machine a write gets *cheaper* (9 to 11 us against 13 to 15), probably because it need not wake an idle core.
- **Shrinking the share of time** under pressure, down to 30%. Each process then has a round in proportion to its
  subscribers, and the smaller ones spend CPU on writes that do not help the last subscriber. The shortened interval of
  0.2 ms per subscriber also overrode the budget. At full size this version collapsed, with a p99 of 2,542 ms against
  602 ms for fixed intervals (one run each, with 2.3 cores of steal in the first).
- **Four times as many early writes for daemons**, as their intervals suggest. The 200 agents of daemon hosts got every
  epoch, by the fit above 2.6 cores more, and the last subscriber gained nothing.
- **A gain of 3** on the idle time made the round oscillate: p99 18.3 ms in virtual time, against 15.7 with 0.7.
- **A target of 15% idle.** A full-size run degraded with about 27 of the 32 virtual cores in use, so it was set back
  to 25% without a measurement of its own. With 15%, one run each on an idle machine gave p50 and p99 of 145 and 437 ms
  with agents, at about 25 busy cores, and 11 and 19 ms with 2,200 direct connections (commit p99 9.5 ms).
- **Early writes at 64,000 connections** could shorten the round from 100 to about 85 ms, and
  [80 ms has no reserve](fan-out.md). With them, one run on an idle machine gave 127 and 176 ms.
  A process now makes none unless they halve the interval.
- **Polling requests after each slice** instead of waking for them. Wakeups fell only from 709 to 610 per second, and
  `epoll_ctl` rose to 2.5% of the profile, because the watcher was removed and added again between slices. Dropped.
- **Keeping the AES key schedule** between two records of one connection took libcrypto from 10.4 to 9.3% of an agent's
  time. Dropped.

Not compressing batches below 1,400 bytes removed zstd, 2.4%, from an agent's profile.

## Not built

Standby announcements cost about 1.4 cores at full size. An agent could read them only when something else wakes it, at
the price of a second timer in its failover.
