# Steps of a drain are measured, not derived from weights

Status: the bisection and the check in the tool are replaced; see [planned drains](planned-drains.md). Commit: 09554bd.

**Problem.** `daemon drain` and `daemon fill` sized a step as a share of the cluster's weight, one daemon after another. A
weight says little about the data that follows it: the SSDs of a cluster can be 3% of its weight and all of one pool, an
override holds a PG until the weight is exactly 0, and with as many hosts as replicas a disk's data stays on its host. One
of nine disks that were 65% full was drained onto two others.

**Options.**

| Option | Result |
| --- | --- |
| Compute the share for each device class | Still wrong for overrides, erasure shards and tight failure domains |
| Bisect with the module's dry run | It samples PGs on large maps, and has no counts for pools or daemons |
| Place the PGs natively in the gateway, as the balancer does (chosen) | Exact, works with any active module, and gives each daemon's gain for the capacity check |

The planner bisects a path on which all selected daemons change in proportion. One daemon after another would pass data
through disks that are about to be drained, and can overfill them on the way.

**What nearly went wrong.** Proportional steps are each less than the tenfold cut that the guard counts as a drain, so
several drains in a row would have passed the 75% rule. Such steps now carry `draining`.

The limit applies to each pool, because PG sizes differ between pools and the planner does not know them. The capacity check
is in `clustermapctl`, which has the status reports and repeats the check before each step.
