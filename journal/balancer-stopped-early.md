# The balancer stopped 1.14 PGs from a share

**Found by** a model testing storage daemons, in 1 of 80 random clusters in which no rack has over a third of the weight.

**Cause.** It made only single moves. When every PG of a daemon already has a copy in the racks that have too few, its
surplus can get there only through a third daemon.

**Fix.** When no single move helps, a breadth-first search finds a shortest chain of moves, which changes the counts of only
its two ends. A step holds a chain whole or not at all: half of one shifts the surplus, and the next plan could move it back.

**Cost.** One more search at the end of a plan, within the existing limit on its work. A chain may exceed a step that is
smaller than itself.

**Test.** `BalancerTest.ReachesEveryShareInRandomClustersWhereNoRackHasOverAThirdOfTheWeight`.
