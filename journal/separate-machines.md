# Fan-out across separate machines

Status: partly superseded by [One delivery delay and two control loops](delivery-delay.md) and [Two relays in each rack, and the first copy of each epoch](rack-relays.md). Commit: 0d221ad.

## Problem

The targets: a propagation p99 of 60 ms at 64,000 subscribers on 2,200 agents, and 150 ms at 640,000 on 22,000, with
members, relays and agents on their own machines and flat replica CPU. **Replica CPU is flat, and both latencies are
missed**: 96 to 115 ms, and 247 to 370 ms. The median machine meets them in most runs, and the slowest does not.

## Method

Virtual machines with AMD EPYC cores on shared hosts, joined by user-space tunnels that run on the machines' own cores.
Members had 6 cores, relays 4, and the machines of the agents 8. Standalone relays fed from the members' relays. The
coordinator had a machine of its own:

```sh
clustermap-sim --config client.toml --join COORDINATOR:7300 --processes 4   # TMPDIR=/dev/shm; 2 processes at 64,000
clustermap-sim --config client.toml --listen 0.0.0.0:7300 --processes 296 --agents \
  --daemons 4000 --clients 654000 --identities 60000 --duration 40 --fail-rack-at 15
```

That is 658,000 subscribers on 22,000 agents, of which 200 have daemons. The map is the reference map with 22,000 agent
records. Every check held in every run, and the clock error was at most 2.8 ms.

**The floor.** The shortest round trip is 2 ms, so a commit alone has a p99 of 14 to 31 ms. A program that only writes 600
bytes to 400 connections adds 1 to 6 ms at p99 up to 16,000 packets per second, 5 to 8 ms at 50,000 and 10 to 26 ms at
80,000, with BBR or CUBIC. With 80 peers in place of one to four, a relay's tunnel took 1.3 cores at 30,000.

## Results

| Subscribers | Commit | Relays | Agents' machines | Settings | Load | p50, ms | p99, ms | Median machine's p99 | Cores per replica |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64,000 | b7fc736 | 12 | 20 | Default | 60 s | 42, 39, 44 | **96, 115, 110** | 53, 52, 89 | 0.33, 0.32, 0.34 |
| 658,000 | fbeb48c | 24 | 80 | Default | 60 s | 173 | 791 | 182 | 0.31 |
| 658,000 | fbeb48c | 48 | 77 | Default | 40 s | 211 | 506 | 252 | 0.29 |
| 658,000 | 5f5b204, with change 5 | 24 | 76 | Default | 60 s | 162 | 536 | 339 | 0.33 |
| 658,000 | The same | 46 | 74 | `write_time_percent = 0`, `process_count = 1` | 40 s | 101, 118, 102 | **247, 332, 370** | 112, 130, 146 | 0.32, 0.31, 0.31 |

After each of the first three large runs, the machines with the most steal were left out: six of the agents' and two relays in all.
The large fleet starts without caches in about 20 s. A rack's failure is in every map 255 to 368 ms after its last report, in 3 epochs.

**Power cuts**, in one run like the last row: a follower and then the leader were cut off, lost power and returned after 8 s.
From the answer to the last subscriber, the worst command took 304 ms with the follower and 576 ms with the leader, and the
p99 of the run was 309 ms. The longest write gap was 450 ms. No subscriber turned stale, and 7,168 feeds were restarted. From
the scheduled send, the p99 was 2.6 s: the simulator waits 2.5 s for each command that it has sent to the silent gateway.

**Two guards**, at 64,000 subscribers. One rack's data network was cut for 25 s, with 2,000 reports in each direction: its 200
daemons went down once, in 3 epochs, and no other did. A blocklist entry for the /16 of the daemons' source addresses was
rejected as `unsafe_change`, and one for the next /16 was applied.

## Where the time goes

Medians of the last row, in cores.

| Machine | Product | Tunnel and its kernel threads | Steal, median and worst | Packets/s each way | Memory |
| --- | --- | --- | --- | --- | --- |
| 297 agents | Agents 2.0, subscribers 0.44 | 1.6 | 0.3; 1.7 | 9,500 | 11 GiB |
| Relay of 480 agents | 0.19 | 1.3 | 0.1; 0.8 | 15,000 | 0.4 GiB |
| Member | Replica 0.31, relays 0.10 | 0.8 | 0.3; 1.0 | 2,500 | 0.7 GiB |

- The p50 is 12 ms of commit, up to 10 ms of seal interval, the write interval of 50 ms, and about 30 ms for two hops and the
  queue of 297 agents on 8 cores. A shorter interval costs packets and CPU that these machines lack.
- The tail belongs to single machines. A real-time thread was stalled for up to 24 ms, and the machine with the longest stalls was
  the slowest in runs 2 and 3. At 64,000, one machine of agents with such stalls set the first p99, and one relay the third. The second had
  late agents on many machines in its first 5 s, for no known reason.
- In the first 15 s, the large runs had a p99 of 162, 161 and 161 ms. The rack's epochs take 300 to 460 ms, and afterwards the agents
  use 2.2 cores in place of 1.7. That rise is not profiled.

## Changes

1. **A member's greeting names the standalone relays.** An agent without a cache knew only the members, downloaded from them,
   and stayed for up to 40 s. Starting 2,200 agents took 32 to 38 s before and 8 to 14 s after, and commits no longer share the
   members' links with the fleet. A list in `client.toml` would have needed no protocol change, but goes out of date.
2. **A standby tries standalone relays first.** The second choice shares the feeding relay's member in one case of five, and
   the third choice was a member, which would have had to feed those agents after a failure. Not measured alone.
3. **No early write to a remote agent while the last one is unacknowledged.** The write budget counts the relay's CPU, and permits
   more packets than the tunnel carries. The queue then overflowed, and the reaction to loss overshot. Agents set `TCP_QUICKACK` after each
   request, because Linux otherwise delays acknowledgements by 40 ms. That doubles the acknowledgements.

   | Agents, relays | p50 / p99 without, ms | With |
   | --- | --- | --- |
   | 1,300, 2; alternating | 69 / 758; 60 / 310 | 34 / 60; 32 / 52 |
   | 1,100, 8, which are not saturated | 27 / 55 | 30 / 51 |
   | 2,200, 8, on 10 saturated machines | 59 / 146 | 53 / 117 |

4. **Early writes are paced by the median queueing delay.** With change 3 the queue still holds a round, and the relay's own feed waits
   in it. A round now lasts at least k times the median of the connections' smoothed round-trip times less their minima. A rule per
   connection was not built, because the noisiest of 22,000 estimates would set the tail. One run of 14 s each; k = 5 is used.

   | Agents, relays | k = 0: p50 / p99, ms | k = 4 | k = 8 |
   | --- | --- | --- | --- |
   | 5,500, 4 | 100 / 322; 106 / 165 in an earlier run | 86 / 134 | 91 / 200 |
   | 2,200, 12 | 42 / 296 with packet loss; 38 / 70 in an earlier run with a rack failure | 38 / 56 | 36 / 53 |

5. **The seal interval follows that round.** At 658,000, 97 epochs per second in place of 171. An agent's CPU fell only from 7.6
   to 7.0 ms per second, together with other changes to the agent.

## What failed

- **More relays with default settings.** With 48 in place of 24, each wrote more often, the agents' machines got 13,000 packets
  per second in place of 8,900, and steal rose on the members too. The defaults assume a machine for each agent; fixed intervals suit 300 on one.
- **24 relays for 22,000 agents.** The intervals alone need 30,000 packets per second, which nothing reduces before packets are lost. Three
  relays also lost 20 to 44% of their CPU to steal, and 5,916 feeds were restarted.
- **Pinned agents.** The first runs had a p99 of 1 to 5 s, and the guess was a queue in the network. The simulator derived both the
  process and the core from the host's index, so the agents of a process shared one core. Joined processes now pin nothing.
- **CUBIC in place of BBR** changed nothing: 122 against 117 ms.

A second level of standalone relays was not needed and is not measured: 144 relay processes cost each member's relays 0.16 cores.

## Direct subscribers, with version 0.1

Five members, 24 relays and 18 machines of subscribers, with 3 or 4 cores each; one run of 20 s each.

| Subscribers | Setting | p50 / p99, ms | Cores per replica | Cores per relay |
| --- | --- | --- | --- | --- |
| 16,000 | Default | 98 / 156 | 0.34 | 0.22 |
| 16,000 | `pacing_percent = 0` | 102 / 141 | 0.33 | 0.20 |
| 32,000 | Default | 718 / 2,437 | 0.34 | 0.36 |
| 32,000 | `pacing_percent = 0` | 556 / 1,629 | 0.33 | 0.34 |
| 64,000 | Intervals of 200 and 50 ms | 342 / 1,083 | 0.33 | 0.29 |

With 4,000 subscribers on one relay, the p99 was 19 s, and 11 s at a quarter of the command rate. Two guesses were wrong: that
bytes were the limit, and that pacing would cure it (18 s). The limit is packets, and a connection that sends one packet per
round never slows down by itself. The slowdown on loss, linear timeouts and compression brought that to 2.3 s.
