# Keeping a daemon's PGs

Status: current. Commit: d7efbd1.

## Problem

Placement has no inverse, so a daemon placed all 131,072 PGs after each change: 170 ms, or 4 cores under the reference load.
The target was a mean of 2 ms per epoch. A tenth of the reference commands reweight a daemon, and each of those can move
any PG.

## Options

| Option | Cost |
| --- | --- |
| `PlacementFilter` on every PG | Estimated 10 ms per reweight |
| First keep the PGs for which the daemon wins within its host, a twentieth, then filter those | Estimated 1 ms per reweight, but a pass over all PGs whenever the own host changes. With Zipf keys, one host gets half of the reweights |
| Store for each PG the hosts that exclude it | An index of a megabyte in each daemon, and more code |
| Exclude PGs once, with a margin of an eighth on every host's weight | Chosen |

A PG cannot select the daemon's host while other hosts in `size` failure domains rank before it. With the margin that stays
true under ordinary reweights, so only the hosts need checking, and the few remaining PGs are simply placed again. A host that
leaves its margin costs one new pass of 15 ms. The reference load moves and marks out one spare host all the time, so the last
32 such hosts are not used as witnesses.

## Results

`daemon-pgs-benchmark`, CPU time on a busy machine, 12,000 commands with one rack's failure and mark-out.

| Daemon | Commands per epoch | Mean | p99 | Maximum | All PGs |
| --- | --: | --: | --: | --: | --: |
| On the busiest host | 1 | 0.14 ms | 0.50 ms | 15 ms | 165 ms |
| On the busiest host | 10 | 0.43 ms | 0.64 ms | 15 ms | 172 ms |
| Another | 1 | 0.15 ms | 0.53 ms | 16 ms | 173 ms |
| Another | 10 | 0.45 ms | 0.70 ms | 17 ms | 183 ms |

A host with a daemon that is out is no witness, so the cost rises when most hosts have one. With 5%, 10% and 25% of the
daemons out at random, the mean at 10 commands per epoch is 0.64, 2.2 and 20 ms, against 180 to 310 ms for all PGs. A bound on
such a host's score is a sum of exponential variates, which is rarely small enough to help, so it was not built.

The random test compares with the full computation. It failed for each of seven planted omissions: either margin, the check
for out daemons, the pool's parameters, the host's daemons, the children of a split, and acting sets after a gap.
