# Fan-out across separate machines

## Problem

The targets: p99 at most 100 ms at 64,000 subscribers with members, relays and subscribers on their own machines, and
within 1.5 times that at 256,000. **The first was missed and the second was not measured.**

The virtual machines had 3 or 4 cores and were joined by single-threaded user-space tunnels, with round trips of 2-3 ms
and up to one core of steal. A relay machine's tunnel was at 100% CPU with 4,000 subscribers. With 24 relays, the
subscribers' machines began to retransmit at 1,800 subscribers each. By that limit 64,000 subscribers need over 100 such
machines. A request for 94 failed, and 48 were used.

## Runs

`clustermap-sim --listen` with `--join` on each subscriber machine, 200 commands/s, no rack failure, one run each, no
violation in any. The bound on the clock error was 1-3 ms.

Two relay machines, 8-12 s:

| Relay | Subscribers per relay | p50 / p99, ms | Retransmissions/s per relay |
| --- | --- | --- | --- |
| Unpaced, 50 ms seal | 2,000 | 77 / 583 | 206 |
| Paced, 10 ms seal | 2,000 | 85 / 224 | 15 |
| Unpaced, 50 ms seal | 4,000 | 13,306 / 19,220 | 10,600 |
| Unpaced, a quarter of the command rate | 4,000 | 8,343 / 10,881 | 13,500 |
| Paced, 10 ms seal | 4,000 | 13,891 / 17,873 | 11,400 |
| With the slowdown on loss, linear timeouts and compression | 4,000 | 326 / 2,292 | 1,260 |

Two guesses were wrong: that bytes were the limit (a third of the bytes collapsed too), and that pacing would cure it.
The limit is packets, and a connection that sends one packet per round never slows down by itself. The last row had 18
subscriber machines instead of 2.

Five members, 18 subscriber machines, 20 s:

| Relays | Subscribers | Setting | p50 / p99, ms | Commit p99, ms | Cores per replica | Cores per relay |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 8,000 | default | 133 / 196 | 24 | 0.33 | 0.33 |
| 24 | 16,000 | default | 98 / 156 | 28 | 0.34 | 0.22 |
| 24 | 16,000 | `pacing_percent = 0` | 102 / 141 | 36 | 0.33 | 0.20 |
| 24 | 32,000 | default | 718 / 2,437 | 27 | 0.34 | 0.36 |
| 24 | 32,000 | `pacing_percent = 0` | 556 / 1,629 | 42 | 0.33 | 0.34 |
| 24 | 64,000 | intervals of 200 and 50 ms | 342 / 1,083 | 50 | 0.33 | 0.29 |

- Replica CPU is the same from 8,000 to 64,000 subscribers.
- Pacing gained nothing here: a round of at most 1,400 packets fits the interface's queue of 2,000.
- The first row reused two relays that had just been overloaded. Its latency fell steadily from 210 to 118 ms, which
  fits the decay of their slowdown.
- At 16,000, clients were about 25 ms later than their interval explains. The cause was not found.

## Sizing for 640,000 subscribers

Derived, not measured. 600,000 clients every 50 ms and 40,000 daemons every 25 ms are 13.6 million writes per second.
A write cost a relay 13 us, both here and on one machine, so that is 180 cores, or 360 at half load: **45 relay machines
of 8 cores**. Each then has 14,000 subscribers and must send 300,000 packets per second and at most 3.2 Gbit/s, the size
of the deltas before compression.
