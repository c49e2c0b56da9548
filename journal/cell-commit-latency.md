# Where a cell's commands wait

Status: current. [Performance](../docs/performance.md#a-cells-map-and-load-on-one-machine) has the resulting figures.

## Problem

[On separate machines](cell-on-separate-machines.md), a burst got 892 commands/s and delayed the other principal by 322 ms, commits were slow
for 8 to 12 s after a site's loss, and steady commits took twice the reference's time. Since then, the [capacity guard](capacity-guard.md) has
joined the path of a third of the cell's commands.

## Method

`bench/run cell --simulator '--clients 600'` on an idle machine of 32 cores. A temporary patch logged, four times per second, the publication
limiter's delay and rates, and each flow's longest wait before the log and in it. It also logged each judgement of capacity. Times are in ms.

## The causes

One run each, before any change, with the limiter and without it.

| | With the limiter | Without |
| --- | --- | --- |
| Steady: commit p50; p99 of a typical second | 10; 190 | 7; 200 |
| Steady: longest wait before the log; in it | 25; 12 | 1; 11 |
| Steady: longest judgement of a typical second; the first one | 110; 737 | 120; 694 |
| Burst: commands/s; others' commit p99 of a typical second | 2,423; 540 | 2,671; 540 |
| Burst: longest judgement of a typical second | 270 | 280 |
| The three seconds after the evacuation: commit p50 | 747; 768; 437 | 62; 46; 43 |
| The return: commit p50; p99 | 3,400; 8,700 | 64; 7,200 |
| Longest write gap | 5,893 | 401 |

1. **The guard set the tail,** in steady load and in the burst. The time in the log stayed below 100 ms there, so the commit window, the check of
   the writes and the canary are not the cause.
2. **The limiter caused the slow commits after the site's loss.** The evacuation raised the delay to 842 ms for a moment. That cut the first
   principal's steady rate from 76 to 10 kB/s and the shared rate to 24, which then needed 3 s to grow back. The return does the same for longer.
3. **The limiter's batches add 3 ms to the median,** and up to 25 ms.

The 892 commands/s were not reproduced on the idle machine. In the feed's simulation, a fleet that applies 4,000 changes/s and whose delay
alternates between 20 and 70 ms gets 300 to 1,850. So the limiter's target of 40 ms is the likely cause, and that is not verified.

## The guard's judgement

| Change | Why |
| --- | --- |
| A daemon that the override fixes does not count toward the cutoff | Most of the 25,000 PGs with an override had none, and took the slow filter |
| The table keeps each PG's seed, and the daemons that its override names and its placement lacks | Each change hashed 327,680 seeds and decoded every override |
| The filter is constructed only for a PG without a cutoff | It compared all hosts for each pool |
| A deleted pool is subtracted | All copies were summed again, five times per second |
| A leader places all PGs when it has its first reports | The first request waited for that |

These were measured only together, in three alternating runs of the burst. The candidate also had the limiter's change below, which needs a delay above 250 ms.

| | Before | After |
| --- | --- | --- |
| Commit p99 in the first second | 793; 1,051; 786 | 76; 119; 148 |
| Commit p99 in the next four, the range of all runs | 145 to 237 | 75 to 120 |
| Commit p99 of the whole run | 580; 606; 569 | 339; 290; 317 |
| The burst's commands/s | 2,172; 2,631; 2,616 | **2,337; 1,921; 1,974** |
| Others' p99 to the last daemon during the burst | 883; 793; 768 | **626; 1,294; 1,768** |

The last two rows are worse in two runs. The limiter's rate, about 350 kB/s, now bounds the burst, and the agents started about 1,300 generations
instead of 1,100. The reported delay stayed below 100 ms, so the late daemons were few, or waited in the simulator's processes. That is not traced.

**One request for each record** (6459ce5c) then corrected a wrong verdict, and made the busiest record the limit: 680 commands/s, and a p99 of 10 to 17 s.

**A group now holds several values of a record.** For weights it places the lowest and the highest, and adds both gains. For overrides it adds one copy of
the PG to every daemon. A weight in between can place a few PGs differently, so that bound must fit with a margin of 10 points, and otherwise the values are judged
one at a time. Three runs applied 1,314, 1,532 and 1,074 commands/s, with a p99 of 724, 799 and 1,248. They did not alternate with the three before, which ran on
another idle machine. A queue for each principal was not built: the steady principal alone sends its busiest daemon about as many changes as half of the judgements.

[Counting what a reservation frees](capacity-guard.md#concurrent-changes) corrected another verdict, and raised the steady commit p99 from 107; 127; 139 to 177; 213.

**A second update of the placements in each judgement** (3e3fa8f7) corrected another. It raised the steady commit p99 from 107; 127; 139 to 177; 213,
in separate sessions. The burst and the site's loss did not run again.

## The limiter

The feed's simulation is deterministic, so each figure is one run.

| Change | Figure | Before | After |
| --- | --- | --: | --: |
| **After a delay above 250 ms, the rate grows as in slow start up to its initial value** | A steady flow's longest wait after a stall of 1 s | 1,620 | 1,256 |
| Not landed: a flow without a backlog learns its steady rate while others are limited | Its longest wait in a fleet with a noisy delay | 72 | 36 |

The second would also let a few closed-loop bulk writers earn a steady rate, which could delay fences. On real programs the first has no clear gain: the
slowest commands after the evacuation still took 1.5 to 1.8 s.

## Rounds of filtered hosts

20 ms instead of 50 saves 7 ms at the median and 15 to 20 at the p99, and costs every VM host about 60% more CPU time and 50% more input. Both already
miss their targets, so the default stays. The cost of the agents' compactions, about one for each agent in 12 s, was not measured.

## What failed

- **A sample of 40 daemons on the cell's map** showed judgements of 800 ms. Daemons that never boot are out, so each reweight moved most PGs.
  Sample the VMs, never the daemons.
- **Wrong guess:** that the silent site's relays held the limiter down. A relay is ignored after 500 ms of silence, and the delay stayed below 70 ms.
