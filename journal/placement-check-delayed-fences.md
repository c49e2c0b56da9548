# The check's placements delayed fences and rejected valid pools

**Found by** a model testing the [check against the map](write-check-ignored-the-map.md), which caused it.

**How it showed.** With 4,000 daemons, half of them at a small weight, and a pool of 24 + 8 shards, one operator's reweights
delayed each fence by 3.2 s instead of 0.03 s. With 30,000 daemons and very unequal racks, 20 `pool.create` commands delayed a
fence by 39 and 65 s in two runs, and 5 and 17 of them were rejected as `sandbox_failure`.

**Cause.** The sample priced a PG as its size times the daemons. An erasure shard that selects a used rack ranks all hosts again,
so one PG took up to 1.5 s. No fuel counts that time.

**Fix.** After a burst of 50 ms, placements take at most a tenth of an executor's time. A placement cannot be interrupted, so the
sample omits an erasure pool whose daemons times its size squared exceed 2 million. The fences then took 0.05 s in both cases.

**Cost.** The sample is smaller or empty during a flood of daemon changes. At 4,000 daemons, a pool of over 22 shards is placed
only on placeholder daemons.

**What remains.** No fuel counts the update of the indexes either. Before this fix, 400 connections that reweighted daemons on a
map of 100,000 daemons and 950 device classes delayed a fence by 0.2 to 0.3 s, against 0.013 s without the check. The device classes
cause it, because each update rewrites the list of all topologies. After the fix, in one run each with one member at a load average
of 40 to 55:

| Daemons, device classes | Worker CPU time for a reweight | Median and slowest of 30 fences |
| --- | --: | --: |
| 4,000, 1 | 0.35 ms | 0.05, 0.12 s |
| 100,000, 1 | 0.40 ms | 0.03, 0.12 s |
| 100,000, 950 | 0.71 ms | 0.08, 0.33 s |

**Tests.** `test_expensive_placements_do_not_occupy_the_worker` in `test_write_check.py`, and the expected failure
`IndexCostTest.TheCheckOfAReweightDoesNotGrowWithOtherDeviceClasses`.
