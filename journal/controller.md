# Batching failure reports, and the controller's clock

Status: current. Commit: df27321.

## Batching

Three targets conflict: 600 reports over 2 s may make at most 4 epochs, the last must be in every cache within 1 s of
the last report, and a single failure within 500 ms of its second report. The schedules below were compared by
arithmetic; only the last was built.

| Schedule | Epochs for 2 s of reports | Single failure | Last of the rack |
| --- | --- | --- | --- |
| Submit at once and rely on the 50 ms seal | 40 | 50 ms | 50 ms |
| One batch per second, as Ceph does | 3 | up to 1 s under other load | up to 1 s, with no time left for fan-out |
| Wait for 300 ms without a new report | 1 | 300 ms | 300 ms, but a steady trickle postpones it without bound |
| First batch after 250 ms, then at most one per 750 ms | 4 | 250 ms | at most 750 ms |

The cost: a second, unrelated failure within 500 ms of a batch waits up to 750 ms.

One queue for all internal commands would let a blocklist expiry push a failure back by 750 ms, so each kind has its
own schedule. Retries bypass the schedule for the same reason: a command that always faults must not use up the slots.

`up_from_epoch` must be known when the module runs, but seals are decided later, with the results. The leader therefore
stamps the open epoch on a controller batch and seals nothing until that batch has its results.

## Clock

With wall time, a service outage longer than the beacon timeout would mark every daemon down on recovery, and a clock
step would mark down daemons out. The controller adds up its own ticks, only while its member has quorum, and counts at
most 200 ms for one tick, so SIGSTOP adds nothing either. Followers run the down-to-out timers too; otherwise frequent
leader changes would postpone a mark-out without bound.

A quorum that no daemon can reach still advances this clock. That case is recognized by its size: over a third of the
daemons silent together, with no report about them.

## Shorter waits when the reports are conclusive

The first batch waits 20 ms and the last 200 ms for further failures. The reports themselves show whether any is in sight:
if every reported daemon has failed, the waits are 0 and 50 ms. In the schedule's test that moves a single failure from 20 to
0 ms and a rack's last batch from 200 to 50 ms. No wait at all for the last batch was rejected: daemons that are reported one
after another would use up the four batches in 1.1 s, and the rest would wait until 2.1 s.

## One batch in each interval

Daemons that failed 80 ms apart waited up to 1.2 s, because the schedule looked for a gap in the arrivals. Its seven
constants are now one: each interval of 700 ms has at most one batch. Three intervals exceed 2 s, so four batches hold any
2 s of reports, and nothing waits longer than 700 ms.

Counting the intervals from the first batch was rejected by arithmetic: of 200 daemons with three reports each in 2 s, the
first has all three after about 340 ms, so the last batch would follow the last report by 440 ms, against a target of 350.
The intervals therefore start at the first report against a daemon of the first batch. A rack's failure now takes four
epochs in place of three.
