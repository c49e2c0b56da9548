# An agent's CPU time for one epoch, against a plain reader of sockets

Status: current. Commit: d77df6f.

## Problem

An agent took 130 µs for a small epoch, and 10 to 42 agents share a core in the runs [beside etcd](beside-etcd.md). The goal
was 15 to 25 µs: one wakeup, one read, one record, one hash and one append. **It is missed: an agent takes 15% less than
before, and still twice the floor.** The floor itself, a process that only calls `epoll_wait` and `recv`, exceeds the goal.

## Method

Five members hold the reference map, and `clustermap-sim --load-only` sends 200 commands/s, which make 150 to 190 epochs/s.
Two rack relays feed 40 to 64 agents without subscribers, pinned to 4 cores. The variants run side by side for 10 to 15 s, and a
figure is the median agent's CPU time. The floor runs on the same cores, and gets 250 bytes on each of two sockets every 6 ms.

The virtual machine has no performance counters, and other work kept its load average between 20 and 490. One binary took 73 to
177 µs, depending on that. Only ratios within a run count, and a difference below 2% is noise.

| µs per epoch, three runs | 0.3.0 | Now | Floor | Now / 0.3.0 |
| --- | --- | --- | --- | --- |
| 40 agents, 200 commands/s | 90, 95, 73 | 76, 80, 62 | 40, 43, 31 | 0.85, 0.84, 0.85 |
| 96 agents, 2,500 commands/s | 27, 36, 32 | 24, 32, 29 | | 0.89, 0.90, 0.90 |

In the second row a wakeup serves about 12 epochs. Most of the cost thus belongs to the wakeup, and not to the epoch.

For each epoch an agent makes 2 calls of `recv`, 1.3 of `epoll_wait`, 0.4 of `timerfd_settime` and 0.1 of `send`, and takes 0.4
new pages. Single-stepping showed 800 to 1,300 cache lines on 130 to 190 pages, under half of which hold data.

## Options

Each was measured by itself, in one run unless several figures are given.

| Change | Agent's CPU time | Kept |
| --- | --- | --- |
| Drop the second copy by its epoch number, without parsing it or deriving the subscriber's state again | -12, -9, -11% | Yes |
| AES-GCM through the provider's functions, without EVP | -4% | No (b867425): too much cryptographic code for the gain. Two keys stay expanded, which was not measured apart |
| AES-GCM from Nettle; SHA-256 too | -6%; -7% | No: a second cryptographic library for 2 to 3% more |
| Beside a mirror, verify the deltas of a compressed batch without parsing and encoding them again | 0%; -6% at 2,500 commands/s | Yes |
| `SO_RCVLOWAT` on the slower link, one byte above the size of the copy that it has yet to send | -5%, and 27% fewer wakeups | No, see below |
| Leave the timer descriptor armed when the deadline moves to a later time | -1% | No |
| Explicit vector comparisons in a node's search | 0% | No |
| jemalloc with huge pages; with small thread caches | 0%; 0% | No |
| `-fno-plt` with function and data sections | +3, +4% | No |
| ThinLTO | 0%, and 41 CPU-seconds for the agent's link | No |
| The 210 to 240 hot functions ordered together | -5% with 2 agents of a binary on a core; -2, -1% with 5 | No |
| jemalloc and libstdc++ linked statically | +3, +2% | No |
| After `epoll_wait`, prefetch the data pages; all pages; all cache lines that single-stepping had found | -7%; -10%; -9%, with 4 agents each | No: an upper bound that no maintainable list reaches |

With `SO_RCVLOWAT`, 320 agents and their 40 relays on 8 cores had a p99 after the commit of 22 to 75 ms without it (median 30) and 23
to 38 ms with it (median 30), in eight alternating windows each. Where CPU is short, one wakeup often reads both copies anyway. The
option would also hold back a small frame that precedes the copy.

## Stalls

The fleet's figure is that of its last host, so a rare millisecond counts more than a frequent microsecond. The effect of the
following changes on latency was not measured one by one.

| Cause | Change | Measured |
| --- | --- | --- |
| An epoch waited for 16 new pages, each of which may be a fault of the hypervisor too | The agent allocates them after publishing | A unit test counts the pages |
| Hosts that start from one snapshot append the same bytes, so all allocated pages, and all their readers called `mprotect`, in the same epoch | The steps have a random phase | No |
| A reader touched every segment for each new epoch | It compares the sum of the accessible sizes | From 18% to 1% of the simulator's subscriber process |
| The simulator made a host's lookups in a row | They are spread over the interval | Before: 2,500 stalls above 0.3 ms in 42 s, up to 6 ms |
| A generation takes 0.6 ms of its agent, and each reader maps it | A small shared section tolerates 4 to 8 MiB of garbage in place of 2 to 4 | 7 to 8 compactions in place of 11 to 14, in 20 s at 3,000 commands/s; CPU unchanged. Up to 4 MiB more for each small section |
| Freeing a segment competes with the next epochs | Its thread has niceness 10 | No |

## Scheduling

The same 320 agents, with 9,000 subscribers in 5 processes, changed their policy every 3 s. These are the p99 after the commit, in ms.

| Policy | Three windows |
| --- | --- |
| Default | 38, 33, 56 |
| Relays with a time slice of 0.7 ms | 34, 32, 59 |
| Relays at niceness -10 | 79, 75, 69 |
| Agents with `SCHED_BATCH` | 37, 33, 42 |
| Agents at niceness 10 | 36, 74, 52 |
| Subscriber processes at niceness -10 (commit 79de5d4) | 24, 30, 25 |

A subscriber process replaces thousands, has the share of one agent, and waited for a core four times as long as it ran. About a third of
that tail is therefore the simulator's. The last row was reverted, because the peers' receivers have no such priority.

## What went wrong

- **The guess was that cache and TLB misses in series make the cost**, so that an exact prefetch would halve it. It gained a tenth.
  Cold branch predictors are the remaining suspect, which is not measured.
- Relays wait longest for a core, so they were expected to gain from priority. It doubled the tail, probably by smaller batches.
- Every segment seemed to get an ACK. The sockets' counters show 0.45, so `TCP_QUICKACK` has nothing to remove.
- The larger garbage limit doubled a section's first segment, which the reference map then nearly filled: the whole fleet compacted
  at once again, visible as 150 page faults per second in place of 65. A snapshot now leaves that segment early, and a test covers it.
- Thread-local ciphers are destroyed before exit handlers and older thread-local objects, either of which may close a client. A test
  of each case failed, so the ciphers now outlive both.
