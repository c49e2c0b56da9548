# The capacity guard

Status: its reservations are replaced by [permits](capacity-permits.md), and its summaries by [stored sizes](usage-model-forgot-what-it-knew.md).

## The problem

Three hosts had three disks each, 68% full. One disk died, and its automatic mark-out filled the other two of its host,
which blocked the writes of every PG. `daemon drain` refused the same change, because the only check of capacity was in
that tool. It also ignored moves in flight, and used one mean size for all PGs of a pool.

## The model

The first idea was the tool's: used bytes, plus the copies that arrive, less those that leave. With moves in flight that
needs the list of those moves for every judgement, and counts the received part of a copy twice. A daemon that has just
rebooted is complete in no PG, so all its data would count twice.

The model now has no placement in it: the size of each PG, and for each daemon the bytes that no complete copy explains.
The usage on any map is then one sum over its placement. While copies arrive, the unexplained bytes grow only by what those
copies cannot explain.

The factor for overhead was first the median over the daemons whose PGs are all clean. In a small cluster those may hold
only a tiny PG, and their fixed overhead would then scale every size, so it is the median over all, weighted by bytes.
Rounding the children of a split PG to the nearest byte made a split that moves nothing "add" a byte to a full daemon.

## Concurrent changes

| Option | Result |
| --- | --- |
| Evidence that any other change of placement makes stale, as for a mark-down | Not built. 30% of the reference workload changes placement, so nearly every such command would be repeated |
| A fact in the map that lets the module pass small changes without asking | Not built. A band of 15% for each weight permits a growth of 1.75 times, so with the variance of 100 copies it holds only under about 40% usage, and only with high probability |
| The leader reserves what it permits, and judges all waiting requests together | Chosen. Nothing is repeated, and a group costs one update of the placement table. A group that does not fit is judged one by one |

A new leader has no reports for up to 5 s, which would stall those 30% after each failover. So the leader sends the others
11 bytes for each daemon, by which a successor permits what fits with a margin.

A change that relieves a full daemon must pass even if it takes another above the limit. The sum of the bytes above the
limit does not fall when all daemons are above it and are evened out, so the rule uses the sum of squares.

A model testing the guard reached 98% on a daemon, because a reservation also freed space and its command then failed. A second
projection without the reservations would double each judgement, and still miss one failed change among several. So each judgement now records
the bytes that it frees on each daemon, and they count as used until its reservations end. A group counts every copy that leaves a daemon, and
is split if it then does not fit. That costs one more update of the placements in each judgement.

The same model found that a new leader forgot the daemons that were down. It now keeps them from its predecessor's summary.

## Speed

`python3 -m controller capacity-reference` and `capacity-region`, with three members, a new TLS connection for each
request, and 40% usage. One run each, on 32 shared cores with a load average of 23 to 60, so only large differences count.
The figures are medians in ms.

| | Reference, at first | With cutoffs | Region, at first | With cutoffs |
| --- | --: | --: | --: | --: |
| A forced reweight, which is the floor | 13 | 13 | 13 | 18 |
| An override | 15 | 16 | 40 | 51 |
| A reweight | 47 | 27 | 400 | 68 |
| The mark-out of a host | 42 | 29 | 671 | 78 |
| A refused weight | 64 | 26 | 1,101 | 166 |
| 16 writers; their p99 | 86; 236 | 84; 185 | 663; 5,746 | 122; 1,593 |
| A fence among them; among forced writers | 16; 13 | 37; 26 | 20; 50 | 11; 13 |
| A leader's first judgement, which places every PG | 92 | 118 | 2,692 | 3,042 |

The worst gap was `PlacementFilter`, which searches for witnesses in every PG after each change of a weight. The table now
keeps each PG's highest selected score, which excludes a changed daemon with one multiplication, and updates its
topologies instead of rebuilding them. The two changes were not timed separately.
