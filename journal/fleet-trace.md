# A fleet's propagation, hop by hop

Status: current. Commit: b8ea546.

## Problem

[Release 0.3](beside-etcd.md) lost to etcd at 64,000 subscribers, and only the end-to-end time was known.
`git show 2aa27bf0:docs/performance.md` has the final runs; these are their medians, in ms.

| Target | Measured | State |
| --- | --- | --- |
| Rack relays: p99 of 40, and half of etcd's | 69; etcd 56; plain TCP 28 and 39 | **Missed** |
| Rack relays: commit p50 at most etcd's | 6.7; etcd 10 | Met |
| Three sites: p50 at most etcd's | 50; etcd 79 | Met |
| Without relays: p99 0.7 times etcd's | 104; etcd 68; plain TCP 56 | **Missed** |
| Without relays: commit p50 1.25 times that without a fleet | 12.8 against 6.6; 0.2 had 32 | **Missed** |
| 658,000: 100; 1,000,000: 150 | 1,473; 995, one run each. Median machines 88; 107 | **Missed** |
| The members' CPU is flat | The busiest has 0.55, 0.64 and 0.73 cores at the three sizes | Nearly |
| A rack relay or a follower fails: 350; the leader: 700 | 70; 162; 463, by SIGSTOP and partitions | Met |
| Fences during 3,000 commands/s; peering; a reweight: 150 | 110; 133; 158, one run each | Met; met; **missed** |

## The trace

A temporary build recorded when each process had each epoch, and the benchmark's clock offsets aligned the machines. Times are
p50 / p99 in ms from the scheduled send, with rack relays, for one run of 8 s each on different sets of 55 machines.

| The epoch is at | 0.3, median machine | Now, median machine | Now, slowest machine |
| --- | --- | --- | --- |
| A member's relay, after the canary | 10.6 / 21.5 | 5.3 / 10.0 | 7.0 / 13.6 |
| A machine's two rack relays | 14.2 / 25.9 | 7.4 / 13.2 | 23 / 110 |
| Its first agent | 13.4 / 23.6 | 7.7 / 13.0 | 17 / 52 |
| Its last agent | 16.6 / 27.1 | 9.8 / 15.9 | 39 / 132 |
| Every subscriber | | | 43 / 139 |

On the median machine, the commit was two thirds of the time, and [it is halved](commit-packets-and-syncs.md). Two crossings
and 2 ms for 40 agents remain after it.

**The fleet's p99 is that of the few machines whose hypervisor withholds their cores.** In that run, one machine with 2.3 cores of
steal had 138 ms, the next 79, and the median 22. In a calmer run, 54 machines had at most 25 ms and one had 66. Such a machine delays
us more than etcd, because we need more of it: 1.7 of its 4 cores against 0.6.

| Cores of the median machine | Receivers | Relays or proxy | Network tunnel | The rest, mostly interrupts |
| --- | --- | --- | --- | --- |
| clustermap | 0.60 for 40 agents, and 0.14 for 1,160 readers | 0.13 | 0.35 | 0.4 |
| etcd | 0.07 for one process | 0.19 | 0.15 | 0.2 |

An agent takes [twice the time of a plain reader](agent-wakeup.md) of its two sockets. Plain TCP with a process for each host
(`floor-hosts`) takes 0.20 cores for one copy, and its p99 was 34, 67 and 95 ms, against 39, 28 and 39 with one process. Half of
etcd's p99 is thus at or below what these machines give without any consensus. `etcd-hosts` ran once, and steal decided it: 155 ms
against 251.

## Sending less in a rack

If load makes the tail, fewer packets should shorten it. One fleet changed its rack relays' policy every 3 s, for six cycles. Cells are
the p99 of the fleet, and of the median machine's last agent.

| Policy | First run | Second run |
| --- | --- | --- |
| Two copies at once, without the loop | 54; 16 | 83; 15 |
| **The same with the loop** | 77; 21, right after the 40 ms rounds | 52; 15 |
| A loop that acts from 3 or 5 ms | 125; 18 | 63; 16 |
| Rounds of 3 ms, the second copy every 100 ms | 134; 15 | |
| Rounds of 5 ms for both copies | | 77; 17 |
| Rounds of 8 ms, the second copy every 16 ms | | 152; 20 |
| Rounds of 10 ms, the second copy every 100 ms | 40; 21 | 48; 21 |
| Rounds of 20; 40 ms, the second copy every 200 ms | 42; 31 and 79; 51 | |

Rounds of 10 ms had the best fleet p99 twice, by less than the spread between similar policies. They cost every healthy rack 5 ms, give
up the cover for a slow relay, and had 200 ms against 138 and 106 beside a machine with 2.5 cores of steal. They were not taken.

**Wrong guess:** that the second copy could follow later at no cost. Delayed by 50 ms, it saved a quarter of the agents' CPU time, and
the time from a machine's first agent to its last rose from 3 to 7 ms.

## Without relays

A member writes to 440 agents. Its first agent has an epoch after 15 ms and its last after 45, while the member moves over 30,000
packets/s through its tunnel. A shorter round only lengthened the queue. Its commit waits in the same queue. [Shorter rounds](relay-rounds.md) halved the p50, and the commit takes less than
half of etcd's time. The target of 48 ms is below the 56 ms of plain TCP.

## A million subscribers

With 50 standalone relays, a member feeds 10 connections in place of 334, and takes 0.73 cores, where 0.3 took 1.5. A rack's relay starts on a
member, because it has no map yet, and stayed there for up to 40 s. It now moves within 2 s.

The median machine's last agent has an epoch after 36 / 70 ms. But 334 agents, 17 relays and their readers take 5.3 of its 8 cores, so the
machines that lost 4 cores to steal were saturated. The fleet's figure is therefore worse than the 504 ms of 0.3, whose slowest machines lost
about one. With 308 agents and their relays on 2 cores, one run each had a p99 of 2.3 s now and 3.1 s with 0.3.

## Fences during bulk writes

The slowest machine decides these too. An earlier run at 3,000 commands/s had a fence of 2.4 s, on a machine with 2.3 cores of steal, whose
rack [the leader's loop](bulk-admission.md) ignores by design. During the reweight, the median machine's p99 is 42 ms and the slowest one's 132.

## One machine

With 2,200 direct subscribers, the p99 is that of 0.2, and 0.52 to 0.69 times etcd's against a target of 0.5. Their writes take the relays 4.7
cores, and the commit is only 2.5 of the median's 8.3 ms.

**Both fleets of 64,000 are still slower than with 0.2**, though no longer by a factor of two or three. Direct, the p99 is 170 ms against 152 by medians.
In a profile of each, the members spend 13% and the receivers 15% more time in the kernel, and 20% of the machine is idle against 29%. No function of
ours has over 0.4%. That points to more writes, whose source is not isolated. With agents, the p50 is equal and the p99 is 172 ms against 116, with 3.7
cores in the relays against 3.1. In one run, the load's first second had the worst commands.
