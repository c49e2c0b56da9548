# Placement version 2

Status: current. It supersedes [Placement](placement.md) for new pools.

## Problem

Version 1 knows no sites, and keeps a daemon that is out in its host's weight. Creating 72 daemons that never booted moved 40%
of all copies, and removing a dead disk moved its data a second and a third time. One placement also visits every host for
each shard: 14 to 17 µs for 8+2 among 2,000 hosts, against a limit of 4.

If a daemon that is out has no influence, and every change moves the minimum, placement must be rendezvous hashing over the
single daemons. That takes 40,000 hashes, unless the lowest scores can be found without computing the others.

## Options

| Option | Result |
| --- | --- |
| Descend from site to rack to host, with the weights that are in | A mark-out changes the weights above it, and moves unrelated PGs, as a reweight does in CRUSH: 2.4 to 4.3 times the minimum there. Not built |
| A keyed permutation of the ids, enumerated in order | The scores are stratified, not independent. By calculation, the heavier of two weights 1 and 2 wins 56% instead of 67%. Not built |
| A tree in which each node passes its minimum to a random child | Exact, but each hit scans its 63 siblings, again for each shard. Estimated at 2.3 µs for 8+2. Not built |
| Each block of 64 ids emits draws as a Poisson process, and a draw names an id and a shard | Chosen. All shards share one pass over the blocks |

The process ends at an eighth of a daemon's mean interval, and one final variate for each daemon follows. That bounds the search
for a rare daemon without changing the distribution. Scores are doubles, because 64-bit fixed point left 3 bits at the largest weight.

The design says that sites are chosen first. Here a site is only a limit, like a failure domain. The permitted sets then form a
matroid, so a replicated pool moves exactly the minimum, and sites of unequal weight get their share where the rule leaves a choice.

## Against CRUSH

`bench/placement/compare_crush.py`, Ceph 16.2, 4,200 daemons in 21 racks and 3 sites, 131,072 PGs, three locations of each change.
Each cell is version 2 / version 1 / CRUSH. Imbalance is the RMS relative error of the PG counts, and movement a ratio to the minimum.

| Pool | Imbalance, % | Add a host | Add a daemon | Mark out | Mark out, then remove |
| --- | --- | --- | --- | --- | --- |
| 3 replicas | 10.4 / 10.4 / 10.3 | 1.00 / 1.00 / 2.0 | 1.00 / 1.8–2.1 / 2.7–3.2 | 1.00 / 1.00 / 1.00 | 1.00 / 2.8–3.1 / 3.4–3.8 |
| The same, mixed disks | 13.9 / 14.0 / 13.8 | 1.00 / 1.00 / 2.0–2.1 | 1.00 / 1.8–2.0 / 3.0–3.3 | 1.00 / 1.00 / 1.00 | 1.00 / 2.7–3.0 / 3.6–8.3 |
| 4+2 | 7.3 / 7.4 / 7.4 | 1.20 / 1.20 / 2.3 | 1.23 / 2.0–2.2 / 3.1–3.4 | 1.16–1.27 / 1.00 / 1.00 | 1.16–1.27 / 3.0–3.4 / 4.1–4.4 |
| 8+2 | 5.6 / 5.7 / 5.7 | 1.40 / 1.41 / 2.6 | 1.42 / 2.2–2.3 / 3.4–3.8 | 1.31–1.43 / 1.00 / 1.00 | 1.31–1.43 / 3.2–3.5 / 4.6–4.7 |
| One copy in each site | 10.1 / - / 10.3 | 1.00 / - / 1.8 | 1.00 / - / 2.4–2.8 | 1.00 / - / 1.00 | 1.00 / - / 3.1–3.5 |
| Two and two | 7.3 / - / 7.2 | 1.00 / - / 2.0 | 1.00 / - / 2.6–2.9 | 1.00 / - / 1.00 | 1.00 / - / 3.4–3.7 |
| 4+2 over three sites | 7.3 / - / 7.5 | 1.66 / - / 2.9 | 1.71 / - / 3.9–4.3 | 1.54–1.65 / - / 1.00 | 1.54–1.65 / - / 4.5–4.8 |
| Within one site | 6.1 / - / 5.7 | 1.00 / - / 2.2 | 1.00 / - / 2.9–3.0 | 1.00 / - / 1.00 | 1.00 / - / 3.5–3.9 |

**The cost is an erasure pool's mark-out.** It now equals a removal, in which the shard that loses its daemon may displace another from its rack
or site. Version 1 and CRUSH avoid that only because the daemon that is out keeps its influence. Fixing each shard to a site would remove
most of it, but a fourth site, or naming the same three in `sites`, would then move two thirds of the data. That was not built.

## Speed

Microseconds for one PG, in three alternating runs on 8 cores of a machine whose other cores were fully loaded. The first version
generated each block's draws in its own loop, and sorted them. The second takes one draw of every block in turn without a branch,
prefetches the daemons, and repeats a minimum search over the shrinking candidates. In a separate run, the prefetch alone gave about a tenth.

| Pool | Version 1 | First | Second | At 40,200 daemons: version 1 | First | Second |
| --- | --- | --- | --- | --- | --- | --- |
| 3 replicas | 0.56–0.86 | 0.49–0.64 | 0.33–0.61 | 1.8–2.2 | 1.4–2.0 | 1.2–1.6 |
| The same, mixed disks | 0.74–0.87 | 0.79–0.99 | 0.51–0.62 | 1.7–1.9 | 2.8–3.5 | 1.0–1.1 |
| 4+2 | 1.7–2.2 | 1.7–1.9 | 0.9–1.1 | 7.6–9.2 | 2.7–4.3 | 1.5–2.8 |
| 8+2 | 3.2 | 3.4–4.1 | 1.8–**2.5** | 14–17 | 5.9–6.7 | 2.3–3.3 |
| One copy in each site | | 0.90–0.95 | 0.58–0.68 | | 2.4–2.7 | 1.3–1.9 |
| Two and two | | 1.0–1.3 | 0.66–1.0 | | 2.0–3.4 | 2.1–2.2 |
| 4+2 over three sites | | 2.6–3.1 | 1.7–**2.1** | | 4.8–7.8 | 2.2–3.6 |
| Within one site | | 1.0–1.3 | 0.77–0.97 | | 2.7–3.1 | 2.1–2.5 |

The limits are 2 and 4 µs. The bold runs miss the first, and 6+3 over three sites missed both, with 3.4 and 5.0 µs in a separate run.
The time also grows with the gaps between the ids, since a draw for an absent id is wasted.

A daemon's own PGs (`daemon-pgs-benchmark`, one run each) cost 0.38 to 0.46 ms for an epoch of ten commands, against 0.24 to 0.29 with
version 1. With a quarter of the daemons out they cost 0.46 against 17 ms. A new proof for all PGs takes 25 against 11 ms.
`PlacementFilter` excludes no PG of an erasure pool, because the proof for all shards needs more draws than the placement.
