# A drain dropped the shards of pinned PGs (S12)

**Found by** a model testing the move from Ceph.

**Symptom.** In a 4+2 pool with two shards on each of three hosts, the drain of one daemon for each host "moved 0 PGs", and left 3 of 64 with fewer than k shards.

**Cause.** The plan accepted only targets that obey the pool's rule, and left the other PGs to placement, which has the same rule. The guard saw no emptied host.

**Fix.** If no daemon obeys the rule, a pinned copy moves to one that leaves the PG no further from it: no failure domain or site gets more copies than the
fullest had. The module also refuses an unforced mark-out or weight 0 of an up daemon that is pinned in a pool with too few failure domains, so neither
a plan without a target nor a plain command drops a shard.

**Cost.** A mark-out reads one index entry for each pool in which the daemon has an override. The shards of a daemon that has failed and is marked out
still get no new daemon in such a pool; health shows `pool_unsatisfiable`.

**Test.** `PinnedPgTest.DrainMovesEachShardAndPutsNoMoreOnOneHost` and `ImportedDiskTest.DaemonIsNotExcludedFromAPinThatPlacementCannotComplete`.
