# PGs left pins that placement cannot complete (the kind of S12)

**Found by** a model testing the fix of S12.

**Symptom.** In an imported 4+2 pool with two shards on each of three hosts, an unforced `override remove` left its PG with three shards, fewer than k.
After an unforced `pool update --pg-count`, the controller's first step did the same to 6 of 128 PGs.

**Cause.** The fix of S12 guarded the commands that take a daemon out of a pin, but not those that take the pin off a PG.

**Fix.** Once a daemon is up, a pool with fewer failure domains than its size needs `force` to remove a pin, to replace one by a plain override, and to split.
The balancer already kept such pins.

A split could instead stay on the parents' daemons until the pool has enough domains. That needs the controller to place each step first, and gains nothing:
the split spreads no data.

**Cost.** Each such command counts the pool's failure domains. The controller continues a split that was forced, or begun by 0.6.

**Test.** `test_pg_leaves_no_pin_that_placement_cannot_complete`.
