# Drains and fills are planned, and the weights follow

Status: current.

## The problem

A drain only lowered weights, so the hash chose where the data went. With few or uneven failure domains that fills one disk while
its neighbour has room, and the drain was refused although the capacity existed. Its last step left overrides that named the daemon,
so after a balancing the removal changed them and moved data again. In version 1 it also moved about twice the daemon's share. The
balancer counted PGs whatever their size, ignored primaries, and ran only from the tool.

## Options for a drain

These were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| Lower the weights, then balance | Fills the disk on the way, and moves data twice |
| Only overrides, and the weight at the end | Nothing stored says that the daemon is draining, so the balancer refills it, and the guards count it as serving |
| The final weight at once, with overrides that hold every PG | Placement ignores a daemon of weight 0, so it cannot drain. A fill needs an override for each move before it starts |
| Plan the end, and let the weights follow in proportion (chosen) | No stored state, and the balancer agrees with an interrupted drain. It costs overrides: see below |

The plan first takes the moves that the final weights make anyway, if they keep both daemons within one PG of their shares. It then
places the largest copies on the least loaded daemons with room, and relieves any overflow by chains. A step is a subset of whole
PGs, so each step obeys the rules. It is planned anew from the map each time.

Shares now respect that a failure domain holds one copy of a PG. Before, the daemons of an oversized rack had an unreachable target,
and the others shared the excess in equal counts, which overfills the small disks. One effect: such racks used to end exactly even, and now end
within one PG, like all others.

**Tightness.** `plan-benchmark` prints a lower bound for the fullest daemon: the mean of the fullest device class and site. With
a limit of 90%, of 18 drains at 4,000 daemons, those with bounds up to 88.9% fitted, and those from 90.01% were refused, except two
drains of a host that gave nothing to the group above the limit.

**Cost.** In a map that was never balanced, a drain sets about one override for two moves, and a fill up to one for each.

## Bytes

The load of a daemon is the sum of its PGs' sizes, and not its reported usage, which lags a move and would make the balancer oscillate. Pools without data get a pass of their own by
counts; in one pass, all their PGs would go to the same daemon. The sizes come from the capacity guard's model, so the plan and the guard agree.
The gateway fetches them only when it is the plan's turn, because they are 5 MB at the region's size and share the members' links with the log.

## On the leader

The setting is a flag, because it must survive a change of leader, and `export` and `undo` then have it for free. No lock keeps it from
a drain: it waits for a clean, unchanged map for an interval, and the tool starts at once. The module checks the flags again at apply.

## Times

`plan-benchmark` at 55% usage with seeds that were not used while tuning: uneven sites, hosts, disks and PG sizes, five pools. Seconds, on a shared machine of 32 cores at a load of 140 to 260, so
they are upper bounds. The reference has three seeds, and the region one. Placing every PG once is the floor.

| Plan | Reference, version 1 | Version 2 with sites | Region, version 1 | Version 2 with sites |
| --- | --: | --: | --: | --: |
| Placing every PG | 0.4 to 0.6 | 0.4 to 0.7 | 18 | 11 |
| Balance by bytes, all steps | 0.9 to 1.9 | 1.2 to 2.0 | 31 | 28 |
| Balance by PGs, all steps | 0.9 to 1.5 | 1.1 to 5.9 | 29 | 18 |
| The leader's step | 0.5 to 0.6 | 0.2 to 0.8 | 15 | 12 |
| Drain of a host | 0.7 to 0.8 | 0.8 to 1.3 | 17 | 20 |
| Drain of a rack | 1.3 to 1.7 | 1.5 to 1.9 | 20 | 24 |
| Drain of a tenth | 1.4 to 2.5 | 1.6 to 2.6 | 48 | 28 |
| Fill of a host | 0.5 to 0.9 | 0.8 to 1.6 | 24 | 23 |
| Fill of a tenth | 1.9 to 2.8 | 2.8 to 3.4 | 59 | 64 |
| `pool advise` | under 0.01 | under 0.01 | 0.005 | 0.012 |

The worst gap was a large drain or fill at the region's size: 58 to 83 s at a load of 25 to 80, or 7 to 15 times the floor. It built the overrides of the whole change only to measure it,
and then placed the PGs again for each measurement. Movement now comes from the plan's table, and a move between sites that are all full of copies is refused
without reading the PG's daemons. Those changes were measured only together and at another load, and leave 2.5 to 6 times the floor. What remains is mostly the floor, which the controller's table of placements could remove.

`bench/controller/plans.py` sends fences every 20 ms to the leader of three members while that member plans. Milliseconds with the TLS handshake, one run, at a load of about 150:

| Meanwhile | Reference: plan | Fence median, p99 | Region: plan | Fence median, p99 |
| --- | --: | --: | --: | --: |
| Nothing, before and after | | 21, 41 and 19, 49 | | 27, 177 and 26, 73 |
| `pool advise` | 255 | 24, 35 | 3,982 | 30, 207 |
| Balance | 870 | 22, 42 | 21,139 | 26, 92 |
| Drain of a rack | 703 | 23, 47 | 15,775 | 28, 72 |
| Fill of a host | 364 | 19, 40 | 8,485 | 18, 43 |
| The leader plans and applies a step | 2,407 | 26, 89 | 14,150 | 31, 75 |
| A step in batches of 1,000 | | 42, 198 | | 41, 265 |
| The same in batches of 250 | | 37, 77 | | |

Planning delays no fence. Applying does, because a fence waits for the batch before it, so the tool sends a large step in batches of 250.

## What went wrong

- The gateway first asked the controller for sizes only if the map showed a reporting daemon. The controller has the first report a second earlier, and a test's drain passed in that second.
- Deleting the tool's capacity check left none under a leader of 0.5, which has no guard. `compat/usage_estimate.h` fills that gap.

## On the example store

One run (8 daemons, 64 PGs, two clients writing) let the leader balance and then drained a daemon. Every object stayed readable, and the history
linearizable. It took 95 s, and is not in the suite.
