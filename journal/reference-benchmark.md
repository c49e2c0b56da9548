# The reference workload after the fan-out work

Status: partly superseded by [What an agent costs, and 2,200 of them on one machine](host-agent.md) and [The tail latency of direct fleets](direct-fleets.md). Commit: e6ad137.

Commit `dd2c3a1`, 64,000 subscribers, on a machine like that of [the baseline](baseline.md). No run had a violation, and
steal was at most 0.17 cores.

## Propagation

`bench/run propagation`, three alternating rounds. clustermap ran for 60 s, etcd for 20 s, each floor for 5 s.

![Latency over time](propagation.png)

| | p50, ms | p99, ms | Server cores | Server MiB |
| --- | --- | --- | --- | --- |
| clustermap | 114, 117, 115 | **140, 153, 133** | 11.9, 12.3, 11.9 | 3,902, 3,856, 3,859 |
| etcd, 300 ms batches | 386, 349, 323 | 1,374, 1,237, 650 | 16.4, 14.2, 13.4 | 17,570, 18,570, 18,380 |
| Plain TCP every 50 ms | 86, 78, 75 | 126, 118, 106 | 13.1, 12.6, 12.3 | 40 |
| Plain TCP at clustermap's frame rate | 97, 91, 95 | 148, 135, 140 | 7.9, 8.0, 7.8 | 41 |

- The median p99 is 6.5 times lower than the baseline's, 4.6 times lower than etcd's best run here, and 1.19 times the
  floor's. Against etcd's best run on any occasion, 562 ms, the factor is 4.0, and 3.7 for the worst clustermap run.
- etcd's interval comes from a search over 250, 300 and 400 ms in runs of 10 s. It is unstable there in longer runs, so
  its median would overstate the gain.
- Fence p99: 57, 66, 51 ms. Rack failure: 4 epochs each time, in every cache 743, 754, 730 ms after the last report.
  Rack return: 1 epoch. Worst single failure: 371, 383, 377 ms. The peaks at 31 s and 40 s are the rack's epochs.

## Recovery and isolation

`bench/run recovery --duration 12` and `bench/run isolation --duration 12`, one run each.

| Case | Result | Target |
| --- | --- | --- |
| Leader and one member killed | 25,560 subscribers current after 4.5 s; the others' p99 253 ms against 127 ms | 5 s; 2 times |
| Full restart | 9.9 s | 10 s |
| Full restart, 20,000 downloads | 20.5 s | 30 s |
| 6,400 stalled readers | p99 147 ms, 3,911 MiB | no cost |
| Map 10 times as large | p99 125 ms, but 18,180 MiB | 2 times |
| Burst of 3,000 commands/s | **p99 7,879 ms**; commit p99 49 ms | 2 times: **missed** |

The burst is admitted in full, and every subscriber must then receive it: about 110 KB/s each after compression
(measured with 6,400 subscribers on the same map), or 7 GB/s for 64,000. The backlog drained at about 5.4 GB/s, which is
the sum of the relay processes' catch-up limits. A higher limit was not tried in this run. Nothing in this commit limits
a principal's commands by the bytes that the relays can deliver.
