# Placement

Status: current for version 1; [version 2](placement-version-2.md) is the default. Commit: 23474c9.

## Problem

On 20 racks of 10 hosts of 20 daemons, Ceph's CRUSH moves twice the minimum when a host is added, and maps about 100,000 PGs per second. We wanted its balance, less movement and 5 times its speed, in integer code that gives the same results natively and in WebAssembly.

## Rank hosts, not racks

The first plan descended from rack to host to daemon, as CRUSH does. That is the cause of the factor of two: a new host raises its rack's weight, and the PGs that the rack gains land on all of its hosts. We did not build it, since CRUSH already measures it. Ranking all daemons would be minimal for every change, but takes 4,000 hashes per PG instead of about 260; it was not built either.

We rank all hosts at once and treat the rack only as a constraint. The cost is time in proportion to the number of hosts: `locate_object` takes 1.1 to 1.7 µs with 200 hosts and 5.6 to 5.9 µs with 2,000.

An out daemon stays in its host's weight, and adds another exponential variate to the host's score when it is drawn. Exponential variates are memoryless, so the result is distributed as if the daemon were absent, and no other PG moves. There is no retry limit, so a satisfiable pool is always filled.

## Against CRUSH

`bench/placement/compare_crush.py`, Ceph 16.2, 131,072 PGs, rack failure domain. Each cell is ours / CRUSH. Imbalance is the RMS relative error of the PG counts. Movement is a ratio to the minimum, over three locations. Speeds are thousands of mappings per second: the median and range of 12 alternating runs, on a 32-core EPYC VM with load averages of 45 to 80. Ours includes building the topology; CRUSH's excludes starting `osdmaptool`.

| Pool | Imbalance | Add a host | Add a daemon | Mark out | Speed | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 3 replicas | 10.17% / 10.16% | 1.00 / 1.98–2.03 | 1.83–2.02 / 2.50–3.01 | 1.00 / 1.00 | 835 (514–1,342) / 104 (73–122) | 8.0 |
| 3 replicas, weights 2 to 16 | 13.60% / 13.59% | 1.00 / 1.94–2.09 | 1.69–2.06 / 2.50–3.17 | 1.00 / 1.00 | 648 (247–1,103) / 99 (56–126) | 6.5 |
| Erasure 4+2 | 7.23% / 7.15% | 1.21 / 2.25–2.31 | 2.14–2.27 / 2.86–3.38 | 1.00 / 1.00 | 287 (138–313) / 50 (30–55) | 5.7 |
| Erasure 8+2 | 5.49% / 5.44% | 1.43–1.44 / 2.69 | 2.16–2.41 / 3.47–3.69 | 1.00 / 1.00 | 156 (141–249) / 31 (27–41) | 5.0 |

The first erasure design (commit 01a9a25) matched shards to racks in one pass. Marking a daemon out moved 1.23 times the minimum, against 1.00 for CRUSH, because the displaced shard could take another shard's rack. Now a first pass ignores out states and a second fills only the vacated shards. The displacement happens instead when a host is created or removed, which is rarer than a disk failure.

## Speed

We guessed 3 million mappings per second for the first version and measured about 0.35 million, only 3 times CRUSH. These are medians of five alternating runs, in thousands of mappings per second. Runs of one binary differed by up to a factor of two on the loaded machine, so small differences mean little.

| Step | 3 replicas | Erasure 4+2 | 3 replicas, 2,000 hosts | Kept |
| --- | --- | --- | --- | --- |
| A. Sorted list of the best hosts, updated during the scan | 431 | 183 | 128 | |
| B. A without reading daemon records for `up`, which moved into the topology | 746 | 209 | 209 | Yes |
| C. B, scoring only hosts below an estimated limit, and selecting daemons without branches | 1,315 | 428 | 230 | Yes |
| C, collecting hosts with unconditional stores | 1,430 | 257 | 272 | No |
| C, collecting hosts in a bit mask | 1,058 | 216 | 204 | No |
| C, unrolled 4 times | 1,325 | 453 | 251 | Yes |
| C, unrolled, with 2 buckets instead of 16 | 1,414 | 487 | 282 | No: each update would copy half of the hosts |

We expected the two branch-free scans to win, but neither was consistently faster than a plain branch.

In a later and slower series, a filter with one multiplication per host, together with the unrolling, took C from 696, 262 and 235 to 751, 298 and 329. A noisier series showed a gain only with 2,000 hosts. We kept it.

Scanning and scoring hosts remains the largest cost. SIMD was not tried, because the module is built without it and a second implementation could diverge.
