# The two slowest reads

Status: current. Commit: 9039b7f.

Figures are median milliseconds from `PYTHONPATH=bench:tests python3 -m reads`, on the reference map and at 10 times its
size. The builds before and after ran once, at the same time, on a loaded machine. Each change affects only its own rows.

| Read | Before | After |
| --- | --: | --: |
| Dry run of `daemon.reweight` | 201, 207 | 23, 58 |
| `/v1/daemons?device_class=absent` | 5.5, 43 | 1.8, 1.4 |
| `/v1/daemons?in=false` | 4.5, 31 | 1.9, 1.2 |

## Dry run

Counting the PGs that move placed each sampled PG twice and looked up its override twice. A reweight changes one host of
200, so about 98% of that work found nothing.

`PlacementFilter` proves that a PG cannot move by finding unchanged hosts, in as many failure domains as the pool's size,
that rank before every changed host. A changed host has a random rank, so the search usually ends after a few hosts. PGs
whose override names a changed daemon come from the override index. The count is the same as before.

Not built: a smaller sample, which would cost accuracy, and an exact count on large maps, because the filter gives no
bound when a batch changes most hosts. At 10 times, the remaining time is about that of one scan of the daemons.

## Filtered daemon lists

A filter with few matches decoded every daemon. The host summaries already count daemons by class and state, so the query
reads only the hosts that can match, and scans as before if those hold over a quarter of the daemons. One matching daemon
on every host is therefore still a full scan. Indexes by class and state would remove that case, but add writes to every
boot and failure on every member; they were not built.
