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
