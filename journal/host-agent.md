# What an agent costs, and 2,200 of them on one machine

## Problem

The target is a propagation p99 of 30 ms for 64,000 subscribers on 2,200 agent processes, all on 32 cores. A throwaway
agent that only decrypts, hashes and appends costs 41 us per epoch, which gave 19 to 21 ms. **The target is not met.**

## One host

`bench/run host --cases agent --duration 20`, idle machine, one run. The direct figures are those of version 0.1.0.

| 30 VM clients | Direct | With an agent | Target |
| --- | --- | --- | --- |
| PSS | 737 MiB | 66 MiB | 120 MiB |
| CPU | 0.25 cores | 0.02 cores | 0.02 cores |
| Disk writes | 1.5 MB/s | 35 kB/s | 60 kB/s |
| Start until the first fresh map | 208 ms | 7.6 ms median, 10.7 ms worst | 10 ms |

That run is too short for a snapshot rewrite, which adds at most a quarter at a compaction ratio of 4 to 8.

## A client's start

`strace` of one start, and 30 starts of each version alternately, on a busy machine with an idle cluster.

| Step | Before, ms | Change |
| --- | --- | --- |
| OpenSSL's initialization and configuration | 2.0 | None |
| Decoding the key, which tried every algorithm | 1.3 | The PKCS #8 structure is read directly. Part of the cost moves to the certificates |
| Seeding OpenSSL's generator for one challenge | 0.8 | `getentropy()` |
| Two certificates, three signature checks and one signature | 1.9 | None |
| The admission's read barrier | 2.0 | It starts at the opening, and so overlaps with the previous row |
| `fsync` of the high-water mark | 1.3 | None: without it, a client could go backwards after a power loss |

The first two changes took the median from 9.7 to 8.2 ms. With the third it was 7.2 and 8.4 ms in two later series.

## The cost of a wakeup

An agent makes two system calls per epoch. The profile is flat: 42% kernel, 31% our code, and no function above 2.5%
but the context switch. A wakeup costs 70 to 95 us among 140 agents, and 100 to 140 us among 2,200, which points to cold
caches and TLBs; the machine has no performance counters to confirm that. These variants ran side by side in one fleet
of 140 on a busy machine, two or three times each.

| Change | CPU per wakeup | Kept |
| --- | --- | --- |
| One cache write per second in place of one per epoch | 0% | Yes: pending epochs pinned memory |
| `-fno-plt` | 0 to -3% | No |
| The same, with the 134 hot functions ordered together | -4 to -5% | No: a list of mangled names decays |
| The same, with OpenSSL, protobuf and jemalloc linked statically | -10% | No: no security updates |
| A heap on transparent huge pages | -6 to -7%, +8 MiB | No |
| No address space randomization | -12 to -13% | No: it helps only processes that share a branch predictor |

The wrong guess was that holding a second of epochs for the cache made every allocation cold. A filter before the
search for fenced keys was added without a measurement of its own; that search was 1.5 to 3% of the profile.

A second pass looked at single instructions. A tenth of the samples are on the first instruction of a function, and the
others gather behind loads, about 0.3 us each: a wakeup is some 300 cache and TLB misses in a row, and no step is large.
These variants ran side by side among 300 agents on a busy machine, once each, so a difference below 4% is noise.

| Change | CPU of an agent | Kept |
| --- | --- | --- |
| No timeout in `epoll_wait`, but a timer descriptor | -4% | Yes |
| AES-GCM through the provider's functions, without EVP (commit dc3134e) | -3%, by the profile | No: plumbing for little |
| AES-GCM from Nettle | -3% | No |
| Those two, with deltas that stay encoded, two copies of the state fewer, and the tree paths of a delta loaded together | -11%; Protocol Buffers from 6.4 to 0.6% | Yes, but for the cipher |
| Moving the timer instead of waking early | 4 wakeups per second fewer; CPU unchanged | Yes |
| Prefetching one address of each 2 MiB after `epoll_wait`, to overlap the page walks | -2% | No |
| The same for each 32 KiB of our code and data; of all libraries and the heap | -4%; +9% | No |
| An executable with only the agent, and glibc's allocator; with static libraries | +5%; 0% | No |
| Huge pages for the heap, again | +5% with jemalloc, -3% with glibc | No |

The wrong guess was that page walks dominate, so that huge pages or prefetches would halve the cost. Two costs hit only
some hosts, which matters because the last one counts. A grant to one client made its agent authorize all 30 again, with
about 4,000 lookups, and the hottest clients share a host; now only the named readers are. And in the simulator, a process
unmapped a replaced generation for 30 subscribers in a row, where a real host does so in parallel.

## The full fleet

`bench/run propagation --cases agents`, idle machine, one run of 10 to 16 s each, with a rack failure. So short a run
puts the rack's epoch, which takes 160 to 290 ms, into the p99. The relays' scheduling changed between the groups.
"Fixed" is a seal interval with immediate writes.

| Intervals | Agents' scheduling | p50 | p99 | Agent cores | Their wait for a CPU |
| --- | --- | --- | --- | --- | --- |
| Default | Default | 145 ms | 437 ms | 16.5 | |
| Fixed 15 ms | Default; without randomization | 99; 46 | 289; 145 | 16.1; 13.8 | |
| Fixed 20 ms, two runs | Default | 54; 53 | 193; 251 | 14.3; 15.2 | 8.0 ms |
| Fixed 20 ms | `SCHED_BATCH`, nice 19 | 40 | 185 | 13.0 | 5.3 ms |
| Fixed 20 ms | `SCHED_IDLE` | 87 | 355 | 12.4 | 7.8 ms |
| Default | `SCHED_BATCH`, nice 19, which the relays count as idle time | 203 | 488 | 15.0 | 14 ms |
| Default | `SCHED_BATCH`, without randomization | 33 | 184 | 12.4 | 1.2 ms |
| **Default** (steal 0.9) | **Pinned, `SCHED_BATCH`** | 43 | 202 | 13.4 | 0.5 ms |
| `min_idle_percent` 35 | The same | 39 | 119 | 11.4 | 0.4 ms |
| Fixed 20 ms (steal 0.3) | The same | 36 | 177 | 13.1 | 3.1 ms |
| Fixed 15 ms | The same, without randomization | 29 | 105 | 12.2 | 2.7 ms |

The first guess was plain saturation, but 6 to 9 cores were idle while agents waited. The simulator now pins its agents
in turn and keeps them from preempting the members, as separate hosts would.

What remains is arithmetic. One round costs about 2,200 x 105 us for the agents, 85 ms for the readers' 64,000 calls of
`get_map()` and 60 ms for the relays: 375 core-ms, or 12 ms of the whole machine. A command waits for its commit (5 ms
on an idle machine), for up to one round before its own, and for that round. That is 29 ms with every core busy, and
then commits take 25 to 50 ms. A real fleet spends the agents' and the readers' share on 2,200 other machines.
