# The balancer

Status: current, and [extended](planned-drains.md) to bytes, primaries and the leader. Commit: 7327528.

## The problem

With about 100 PG copies per daemon, pseudorandom placement gives 65 to 134. The fullest daemon decides when the cluster
is full. Reading every placement over REST took 206 s, so no client could plan, and the plan is made in the gateway.

## The algorithm

Take the daemon that is furthest from its share, and move one copy between it and the daemon that is furthest in the
other direction. A plan needs at least as many moves as the larger of the total excess and the total deficit beyond the
tolerance of one PG. This one has exactly that many where the failure domains permit it, which the unit test asserts.

It balances the sum over all pools. Balancing each of 16 pools by itself would move more: the excess grows with the
square root of the count, so 16 pools have about four times the excess of their sum, less the tolerance. Among the PGs
that can make a move, it takes one of the pool in which the two daemons differ most, which evens the pools out for free.

The plan is not in the module, where it would share the workers with admission and need fuel for a search. It runs on a
thread of its own, because barriers use the gateway's other background thread.

## Against Ceph 16

`bench/placement/compare_upmap.py`: the same racks, hosts and weights, one pool of three replicas with 32 PGs per daemon,
`osdmaptool --upmap --upmap-deviation 1`. Each starts from its own placement function. One run each, on a busy machine.

| Daemons | System | Largest distance before, after | Moves | Time |
| --- | --- | --- | --- | --- |
| 800 | clustermap | 32, 1 | 2,728 | 0.13 s |
| 800 | upmap | 29, 1 | 3,006 | 132 s |
| 4,000 | clustermap | 36, 1 | 13,929 | 0.49 s |
