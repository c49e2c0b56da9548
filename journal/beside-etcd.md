# Rack relays and both loops, beside etcd

Status: superseded by [A fleet's propagation, hop by hop](fleet-trace.md). Commit: e459e41.

## Problem

The targets were a p99 of 40 ms and half of etcd's at 64,000 subscribers with rack relays, 0.7 times etcd's without relays,
100 ms at 658,000 and 150 ms at 1,000,000. **All are missed.** `git show 2803d997:docs/performance.md` has the runs. Only with
members in three sites is clustermap ahead, because there the round trips dominate.

## The first run: 211 ms

The first run of the whole release had a p50 of 41 ms and a p99 of 211 ms, against etcd's 21 and 37. Each row is one run of
8 s on the same 55 machines. The members' steal rose from 0.5 to 1.0 cores meanwhile, and their commit with it.

| Variation | p50 | p99 | Median machine's p99 | Commit p50 |
| --- | --: | --: | --: | --: |
| Defaults | 49 | 220 | 47 | 12.6 |
| No loop: every relay writes at once, two runs | 38, 44 | 162, 159 | 45, 47 | 12.3, 12.1 |
| Rack relays with a fixed round of 8; 16 ms | 41; 47 | 142; 193 | 46; 51 | 13.2; 17.1 |
| No loop, and one copy in place of two | 44 | 171 | 57 | 19.5 |

**Wrong guess:** that the loop or the second copy made the tail. Neither moved it much. Two other things did, and together they
took the p99 from 211 to 76 ms in runs of 25 s. They were not measured apart.

1. **Every agent compacted at once.** Each agent took 380 page faults per second, six times its normal rate. The smaller
   reservation of [memory-limits.md](memory-limits.md) gave a section a first segment of 12 MiB, which the access section
   nearly filled, so its compaction started with the first epoch, in the whole fleet together. A run had 2,305 compactions
   before the fix and 117 after it. The runs used a minimum of 32 MiB. That reserved too much for a small map, so a section now
   starts with 8 MiB and moves to a larger segment while it loads; one agent then has the page faults of 0.2.
2. **The simulator stopped observing.** With a rack on one machine, one process killed ten agents and waited for them, while
   it was also the observer of that machine's 900 other subscribers. Storage hosts now have a process of their own.

## What remains

Six seconds of one run without the loop, on nine machines of 4 cores with 40 agents each, before those fixes:

| | Cores | Waiting for a core, s per s |
| --- | --- | --- |
| 40 agents | 0.65 to 1.43 | 3 to 15 |
| Two relays | 0.11 to 0.23 | 0.1 to 0.9 |
| The observing process | 0.10 to 0.17 | 0.1 to 0.5 |
| The network tunnel, without its kernel threads | 0.3 to 0.5 | 0.04 to 0.1 |

An agent takes about 130 µs for an epoch on a quiet machine, as in 0.2, with a flat profile of which 41% is the kernel. Forty
of them wake for each of two copies, so an epoch is a burst of about 7 ms of work on 4 cores, and the relays wait in it. etcd's
side is one process that reads 40 sockets. In the final runs the median machine's p99 exceeds the commit's by 9 to 12 ms, and etcd's
by 0 to 3. The fleet's p99 is that of its slowest machine: even plain TCP had 73 ms in a run whose median machine had 11. The
commit also slows from 9 to 16 ms beside the fleet, as etcd's does, while the members lose 0.6 to 0.9 cores to steal.

At 658,000 and 1,000,000 a machine of 8 cores holds 275 and 334 agents. The median machine's p99 is 107 and 139 ms, and the two
slowest machines lost over a core to steal. A trial of 0.2 with one forced relay for each machine had 153 to 182 ms at 658,000, so
this is worse; two copies and a relay process for every 20 agents are the probable cause, which is not measured. The members fed
all 1,100 and 1,670 rack relays themselves, so their CPU is not flat: 0.8, 1.3 and 1.5 cores. Relays without a rack would make it so.

The same overload showed in a first run with three sites, in which 100 agents and 13 relays shared 4 cores: a p50 of 156 to 185 ms
at a commit of 25 ms, where 0.2 without relays had 78. **Rack relays degrade worse than the members' relays when their agents are short of CPU.**

With 3,000 commands/s from another principal, all were admitted, the slowest fence took 454 ms, and the slowest machine fell
3.6 s behind. The leader's loop sees only daemons and ignores the worst rack, so it does not protect that machine.

## Next

- Give each simulated host a core of its own, at a smaller size, to separate the product from the shared machine.
- Let the second copy follow the first by a few milliseconds and carry several epochs, which would remove most of its wakeups.
- Without relays, protecting the commit (51 to 22 ms) costs the last subscriber 25 ms at p50. A member has no way to have both
  within its packet rate.
