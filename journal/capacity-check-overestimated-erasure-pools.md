# The capacity check took an erasure shard for a whole copy

**Found by** a model testing placement. A drain in a 4+2 pool was refused as 103% full, and ended at 75% when forced.

**Cause.** A PG reports the size of its objects, and `capacity.py` charged that for each moved shard.

**Fix.** It divides by the pool's `k`. The estimate is still scaled up to the daemons' reported usage, which covers their overhead.

**Cost.** One read of the pools for each check.

**Test.** `CapacityTest.CountsAnErasureShardAsAFractionOfItsPg`, since the check is in the service.
