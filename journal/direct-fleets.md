# The tail latency of direct fleets

Status: current. Commit: 7ac3773.

Figures are from `bench/run` on an idle 32-core machine unless marked otherwise. Steal is in cores.

## 64,000 connections

**Problem.** The p99 was worse than version 0.1's at an equal p50. In a run of 10 s the p99 is the worst 100 ms, so the first
step was to find when those are. They were always the largest epoch of the rack's failure.

| Build | Steal | p50, ms | p99, ms | Worst command at that epoch, ms | Relay cores | Subscriber cores |
| --- | --- | --- | --- | --- | --- | --- |
| Version 0.1 | 0.02, 0.27 | 114, 117 | 155, 155 | 178, 166 | 10.8, 11.4 | 9.2, 9.9 |
| Before, alternating with it | 0.03, 0.08 | 117, 120 | 177, 198 | 198, 217 | 11.3, 11.6 | 10.3, 10.8 |
| Suffix reuse in large deltas, and early requests; a later session | 0.37, 0.25 | 122, 120 | 155, 158 | 165, 157 | 11.2, 10.9 | 10.5, 10.4 |
| With all changes below | **1.88** | 143 | 266 | 274 | 11.7 | 10.1 |

The last row shows only that the host was overloaded; its first two seconds, before the steal, stayed below 137 ms.

The profiles of both versions are flat and alike. The new subscribers took 11% more CPU and the relays 4%, in confirmations and
in cache misses among more objects. Each of the 16 subscriber processes was then two thirds busy, so an epoch of 10 kB per
subscriber, which by calculation adds 40% to a read, saturated them. **Wrong guess:** that confirmations or the number of
epochs set the p99. They only used up the reserve.

| Change | Its own gain |
| --- | --- |
| **Suffix reuse.** A write omits the end that it shares with the old value. A daemon's record ends with its key and names, which do not compress | The rack's failure is 2.6 kB per subscriber, against 12.5 kB in version 0.1 |
| **Early requests.** Confirmation times lie on the 200 ms grid of a relay's barriers, so a ninth of its clients asked at the same moment. A request now goes with an epoch, up to a sixteenth of its period early | Not measured apart |
| **Prefetching** a link and its session before `recv` | Their functions fell from 5.6 to about 2% of a subscriber process (busy machine) |
| AES-GCM through the provider, without EVP | 0.36 us per record, under 3% of a write. Not kept |
| Posting a due slice instead of arming a timer | Not built: `timerfd_settime` is 1.7% of a relay |

A XOR with the old value was rejected because a FlatBuffers field that leaves its default shifts all bytes before the
strings. Agents do not ask for suffix reuse: it costs a lookup per write, and they are short of CPU, not of bytes.

## 2,200 connections

**Problem.** The p99 was 19 to 20 ms, and the target is half of etcd's 22 to 26. A temporary trace gave each hop of each
command, always for the slowest member or process. Cells are p50 / p99 in ms.

| Hop | Before | After | Floor |
| --- | --- | --- | --- |
| Scheduled send until the seal is proposed | 1.8 / 10.7 | 1.6 / 4.7 | 1.3: a dry run and one Paxos round |
| Until it is installed | 2.0 / 6.0 | 2.2 / 6.3 | 1: another round |
| Until the relay has it | 3.1 (p50) | 1.4 (p50) | 0.2 |
| The relay's round | 1.9 / 4.9 | 1.9 / 5.6 | 1.0: 110 plain writes of 9.3 us |
| The subscriber | 1.0 / 3.6 | 1.0 / 3.4 | 1: its polling period |
| **All** | 10.9 / 19.3 | 8.7 / 14.7; 9.3 / 17.8 in a second run | 4.5 at the median |

The floors of the first three rows are estimates. Two changes made the difference. Relays now get a seal
[before the second fsync](commit-path.md). And the p99 came from the first two seconds of every run: a preemption among a relay's
first few writes counted as their usual cost, the relay asked for the longest seal interval, and the leader kept that for a second.
The estimate now divides by at least 2,048 writes.

**The target is missed.** The answer to a command alone has a p99 of 8.5 ms here, against 5 without subscribers. One epoch is 46 core-ms
of writes and reads, which fills all 32 cores for 1.5 ms, 170 times per second, and the next command's commit waits for a CPU
meanwhile. A relay is 77% kernel and under 10% our code, so cheaper writes are not available.

| Tried, one run each | p99, ms | Commit p99, ms |
| --- | --- | --- |
| Before: defaults; `min_idle_percent = 0`; also two relay processes per member | 19.3; 20.1; 20.9 | 9.0; 9.6; 9.5 |
| After: a time slice of 0.2 ms for every role but the relays (`sched_setattr`); also relays under `SCHED_BATCH` | 14.3; 14.2 | 7.7; 8.2 |

The short slice is within the spread of the defaults and needs Linux 6.12, so it was not built.

## Mass changes

| 64,000 direct subscribers, one run | Steal | Everyone has all, s | Slowest other fence, ms | Slowest boot, ms |
| --- | --- | --- | --- | --- |
| 5,000 fences with a member down | 0.03 | 0.97 | 277 | 752 |
| A reweight of every daemon | 0.37 | 13.2 | 250 | |

The reweight waits for the [change budget](change-rate-limit.md), which counts whole records although a fleet of this version
receives less: version 0.1 subscribers still get them whole. A burst of 3,000 commands/s is held to 487/s, and another principal's
p99 is 628 ms (steal 1.25). The first version of the boot metric restarted four daemons 250 ms apart, and measured only the
controller's 550 ms between batches.

With agents, every write is applied 2,200 times on the one machine. At the 11 us that it cost, 3,000 commands/s are 72 cores and 5,000
fences 121 core-seconds, so those cases measure [the agent's cost per write](host-agent.md), which a real fleet pays on its own
hosts. With 4,000 subscribers on agents and a busy machine, 5,000 fences took 0.69 s and other fences 85 ms; the burst was admitted
in full, with a p99 of 671 ms against 61.

## A bug that overload showed

On a saturated machine, 2,521 simulated subscribers stayed stale for good. A session judged its status at the start of a batch of
events, but its listener read the clock. One that saw a fresh status late took it for stale, and no later confirmation changed the
status. A confirmation that replaces an expired one now notifies the listener.
