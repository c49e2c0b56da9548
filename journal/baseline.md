# Baseline

Status: superseded by [The reference workload after the fan-out work](reference-benchmark.md). Commit: 22d7e79.

The tag `baseline` is commit `87bee46ef9f0`: the first that ran the main job end to end. It seals every 50 ms, writes
each epoch to every subscriber at once through `SSL_write`, and compresses no delta.

## Figures

32 virtual AMD EPYC cores that ran nothing else, Debian 12, five members with TLS and fsync, subscribers on the same
machine. Three runs each, in order. The loads are shorter than the reference 60 s and include one rack failure.

```sh
bench/run propagation --cases clustermap --subscribers 2400 --duration 10   # 150 daemons, 2,250 clients
bench/run propagation --cases clustermap --duration 20                      # 4,000 daemons, 60,000 clients
```

| | 2,400 subscribers | 64,000 subscribers |
| --- | --- | --- |
| Propagation p50, ms | 49, 46, 45 | 430, 480, 500 |
| **Propagation p99, ms** | **78, 75, 73** | **913, 782, 1,124** |
| Fence at every daemon, p99, ms | 75, 73, 70 | 499, 597, 666 |
| Commit p99, ms | 8.9, 8.0, 7.2 | 31, 32, 32 |
| Server cores | 2.3, 2.1, 2.1 | 18.9, 18.7, 18.7 |
| of which relays | 0.80, 0.74, 0.71 | 17.1, 17.0, 16.9 |
| of which replicas | 1.11, 0.97, 0.96 | 1.17, 1.14, 1.14 |
| Simulator cores | 0.75, 0.63, 0.63 | 11.8, 11.7, 11.9 |
| Server memory (sum of RSS), MiB | 1,748, 1,749, 1,741 | 5,600, 5,648, 5,624 |
| Rack failure: epochs | 3, 3, 3 | 4, 4, 4 |
| Rack failure: last report to every cache, ms | 278, 364, 28 | 1,010, 810, 811 |
| Single failure, worst of three, ms | 300, 287, 295 | 374, 382, 379 |
| Steal, cores | under 0.01 | 0.07, 0.12, 0.24 |
| Violations | 0 | 0 |

The peers at 64,000 subscribers ran between those runs, once each (etcd for 10 s after its warmup, the floor for 6 s):

| | p50, ms | p99, ms | Server cores | Subscriber cores | Server MiB |
| --- | --- | --- | --- | --- | --- |
| etcd 3.4.23, 250 ms batches | 288 | 581 | 15.9 | 2.9 | 17,950 |
| etcd, 300 ms | 325 | 562 | 14.2 | 2.5 | 17,670 |
| etcd, 400 ms | 395 | 667 | 11.3 | 2.1 | 18,140 |
| Plain TCP, every 50 ms | 77 | 119 | 12.4 | 8.5 | 42 |
| Plain TCP, every 80 ms | 93 | 141 | 8.1 | 5.3 | 42 |

## What they showed

- **The baseline is slower than etcd at 64,000 subscribers**, by a factor of 1.6 at the median p99.
- The machine is saturated: servers and subscribers use 30.6 of 32 cores. Plain TCP at 1.28 million frames per second
  already takes 21, and the first estimate of the floor had counted only the senders' 12.
- Replica CPU barely depends on the subscribers, so the cost is all in the fan-out.
