# What an agent costs, and 2,200 of them on one machine

Status: partly superseded by [An agent's CPU time](agent-wakeup.md). Commit: c435486.

## Problem

The target is a propagation p99 of 30 ms for 64,000 subscribers on 2,200 agent processes, all on 32 cores. A throwaway
agent that only decrypts, hashes and appends costs 41 us per epoch, which gave 19 to 25 ms. **The target is not met**;
[the roofline](#the-roofline) shows why.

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

## The roofline

The floor, a throwaway agent with 10 ms batches, gave a p50 of 13.9 and a p99 of 25.1 ms in one run of 8 s, with 94 rounds
per second on 18.6 cores. `bench/run --cases agents-floor` runs an equivalent.

A relay serves its agents in turn, so the last one waits a whole round R. A command thus takes its commit, up to one seal
interval S, R, and 2 ms of polls and queues. With 35% of the machine idle that fits: R = 28 and S = 14 ms gave a p50 of 41 ms
and a maximum of 55 to 70 ms in most seconds. A p99 of 30 ms needs about R = 15 and S = 4 ms.

One fleet on an otherwise idle machine then had its intervals and scheduling changed every 7 s, by a patch that fixed R and S.
The steal was 0.4 to 5.4 cores, so the CPU figures are high and single rows say little. It had 32 subscriber processes.

| R, S, ms | Pinned agents | p50, p99, ms | Commit p99 | Agent cores | Subscriber | Relay | Idle | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 49, 25 (adaptive) | `SCHED_BATCH` | 73, 131 | 14 | 11.0 | 4.6 | 2.3 | 10.5 | 1.7 |
| 20, 5 | `SCHED_BATCH` | 73, 181 | 51 | 14.7 | 3.9 | 4.0 | 5.0 | 4.9 |
| 20, 5 | The same, subscribers on their agents' cores | 43, 186 | 48 | 14.3 | 4.3 | 3.7 | 6.2 | 1.8 |
| 16, 5 | The same | 78, 273 | 56 | 17.7 | 4.5 | 4.4 | 2.4 | 1.4 |
| 20, 5 | Nice 10 | 61, 130 | 25 | 14.9 | 5.0 | 3.8 | 4.6 | 2.4 |
| 20, 5 | `SCHED_BATCH`, six cores reserved for the members | 61, 117 | 64 | 14.9 | 5.4 | 3.2 | 5.6 | 2.5 |
| 20, 5 | `SCHED_IDLE`, subscribers on their agents' cores | 50, 171 | 24 | 14.6 | 5.3 | 3.7 | 4.3 | 0.4 |
| 20, 3 | The same | 131, 316 | 17 | 16.6 | 5.7 | 4.0 | 1.8 | 2.1 |
| 20, 10 | The same | 123, 303 | 38 | 15.2 | 5.7 | 4.1 | 2.4 | 3.5 |
| 20, 5 | `SCHED_IDLE`, not pinned | 756, 1,309 | 13 | 13.0 | 5.4 | 4.0 | 5.5 | 1.2 |

- **About 14 cores do not depend on R**: 7 in the agents (200 writes per second each with their compactions, the standby,
  confirmations and the cache), 4 in the subscribers (polls and 32,000 lookups per second), and 3 in the members. The floor
  has no lookups, key comparisons, indexes, compactions, standby or consensus.
- **A round costs about 280 core-ms**, against the floor's 200. R = 15 ms would therefore need 33 cores.
- **The machine cannot be filled.** With 6 cores or fewer idle, an agent waited 1 to 9 ms for a CPU on average, and the last of
  2,200 far longer, under every policy. Without steal, a `min_idle_percent` of 10 and 3 gave a p99 of 217 and 255 ms while 6.5
  cores stayed idle. The default of 35 was kept; values between 22 and 35 were not compared on this version.
- **An epoch costs an agent about 9 us** more than its writes would in another epoch, by the two rows with S = 3 and 10 ms.
  R + S is then least at S = R / 4, which replaced R / 2. That is a calculation from one pair of noisy rows.

At R = 20 ms an agent's time was 38% kernel, 36% our code, 11% libc, 10% OpenSSL and 4% the allocator. The context switch
had 7% and no other function more than 3.5%. A real fleet spends the agents' and subscribers' share on 2,200 other machines.

## The tail

The guess was that the rack's epochs rebuild indexes. They do not; the updates are incremental. In a run of 60 s without steal
(p50 51, p99 160 ms), only half of the slowest 2% of commands were near the rack's failure or return. From the twelfth second
on, most seconds had a maximum above 100 ms and commits of 20 to 50 ms, and `clear_page_erms` was 12% of the agents' time.

The cause is the virtual machine: touching 112 GiB took 975 CPU-seconds the first time and 63 the second, which is 31 us more
for a page's first use. Agents append and compact about 1 GB/s in all, into memory that a new machine has never used.
With the memory touched first, `clear_page_erms` was 0.6%, though later in a run; steal hid what that gains in latency.
`bench/run` now does that. Its first version used Python threads, which ran one at a time and took minutes.

A large epoch also saturates the machine for one sample, which made the round 1.7 times as long, with a decay of about a
second. One such sample is now ignored. This and S = R / 4 have only been tested in virtual time and at a small size.

A burst of 3,000 commands/s costs an agent about 29 ms per second (busy machine; 30 before), so 2,200 of them cannot follow
it on 32 cores: a quarter of that is the kernel, and the trees, decompression, allocation and hashing follow.
