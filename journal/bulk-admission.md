# Bulk writes in batches, at twice the normal delay

Status: current. Commit: 8eb77a2.

## Problem

Others' fences should reach every daemon within 150 ms during bulk writes, and within 1 s if every agent is short of CPU.
With the [first loop](delivery-delay.md#the-leaders-loop), 3,000 commands/s delayed one by 454 ms. There were three causes.

1. It limited bytes, but a burst of small commands also made 850 epochs/s, and each costs every agent a fixed amount.
2. Its signal was 0 until 50 ms, when the hosts were already saturated, and arrives about 150 ms late. Slow start doubles
   every 100 ms, so a queue of several times the target had formed by then.
3. Its target of 100 ms omits the commit and the slowest hosts, which left nothing for them.

## Options

| Option | Result |
| --- | --- |
| Space all seals | Not built: it delays the normal load, and costs throughput without a fleet |
| A window of unapplied bytes | Not built: the reports are sampled, so it would need the same slack as a rate |
| A slower start | By calculation it must double in about 700 ms, which makes every reweight take over 2 s |
| **Admit the commands beyond a flow's guaranteed rate in batches** | Chosen. A batch is one epoch, and the time to apply it shows in the delay before the hosts saturate |
| A fixed target of 40 ms | A fleet whose normal delay is 60 ms stays at the lowest rate |
| **Twice the normal delay, from 40 to 100 ms** | Chosen. Relays now list delays from 20 ms |
| Count the clients' agents too | Not built: every rack relay would report 12 times per second, and fences concern daemons |
| Bound the worst rack by a looser target | Not built: one rack's relay could then hold all bulk writers at the lowest rate |

The feed's simulation, with 12 daemons and one seed. Each cell is bulk changes/s admitted / the worst lag in ms.

| Loop | Capacity 3,000, commands of 20 changes | Capacity 7,000, 3,000 commands/s, an epoch costs 8 changes | Normal delay 60 ms, 3,000 commands/s |
| --- | --- | --- | --- |
| The first | 2,293 / 126 | 2,122 / 114 | 887 / 62 |
| The new target and gains alone | 2,573 / 92 | 1,726 / 50 | 3,002 / 66 |
| **Also batches 25 ms apart** | 2,537 / 64 | 2,997 / 48 | 2,988 / 64 |
| 50 ms apart | 2,373 / 96 | 2,766 / 46 | 2,984 / 66 |

The price is that bulk writers wait for their batch: N closed-loop writers get at most 40 N commands/s, or about 1,000 if they are few.

## Real processes

An idle machine of 32 cores, one run each, with only the loop changed. 300 agents and 40 rack relays shared 16 cores. Times are in ms.

| Load | Slowest fence, before | After | Other figures, before and after |
| --- | --: | --: | --- |
| 3,000 commands/s, all admitted | 611 | 95 | 850 and 180 epochs/s; 1,939 and 966 compactions |
| A reweight of 4,000 daemons | 1,192 | 154 | It took 2,468 and 1,416 |
| The peering waves, which no loop limits | 113 | 84 | At most 9 epochs and 2.5 s for a wave |
| The reweight with 2,200 agents on all cores | 10,998 | 3,483 | It took 17,924 and 8,596 |

On 55 machines with rack relays, one run each, in two sessions between which other costs fell too: the reweight's slowest fence
went from 533 to 154 ms, and its duration from 6.6 to 4.5 s. With 3,000 commands/s the median machine's p99 went from 235 to 139 ms,
but the slowest fence only from 4.6 to 2.4 s. **That misses the target.** The slowest machine lost 2.3 of its 4 cores to steal, and the
loop ignores the worst rack. The next had a p99 of 432 ms.

With 2,200 agents on one lightly shared machine, seven runs of the final code had slowest fences of 0.7, 2.1, 2.3, 2.0, 2.1, 1.5 and
1.8 s. **That misses 1 s.** In a profile of the last, agents took 25 cores during the two worst seconds and none was idle. The 16 processes
that stand for all subscribers got 1.6 to 2.2 cores, and caught up with 8.8 afterwards. The signal ends at the agent, so it cannot see that wait.

## What failed

- **Wrong guess:** that the 2,200 agents' remaining seconds were in the twentieth of the hosts that the signal ignores. Ignoring a
  hundredth gave 4.9 to 5.5 s, against 4.0 to 5.2, in three alternating runs. The signal stayed near 35 ms while the subscribers of
  1,600 hosts lagged. After a compaction each subscriber has a socket event, and a starved simulator process took 64 of its 4,000
  in each poll. Those now get half of its time. On a busy machine, one run each, the worst propagation fell from 8.6 to 1.9 s and
  the slowest fence from 2.0 to 1.7 s; with a higher priority for those processes it was 1.3 s.
- **Learning the normal delay only at the lowest rate.** The learning stopped as soon as the target reached the delay, and a burst
  stayed at 30 changes/s. It now continues for 2 s while the rate recovers.
- **No limit until the first report.** A new leader admitted 900 kB of waiting writes at once, and fences were 7 s late in the fault test.
  It now assumes daemons for 1.2 s.
