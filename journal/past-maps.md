# Rebuilding a past map

Status: current. Commit: 4ad0057.

## Problem

A restarted daemon needs past maps to peer. The library replayed deltas from epoch 0, one request per epoch: 19 s at 50,000
epochs, and `not_found` even for the previous epoch once epoch 1 was trimmed. The target was any retained epoch within 1 s,
with 2,500,000 retained.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
| --- | --- |
| Deltas in pages | About 20 µs per epoch, so 50 s for the retained range, and it still needs epoch 1. Kept for short distances and for intervals |
| Replaced values alone, read backward from the held map | Cheap for recent epochs, but as slow as deltas for old ones |
| Merged replaced values every 16, 256, 4,096... epochs | Logarithmic, but the seal of a round epoch merges up to a whole map on the replica's event loop |
| Periodic snapshots | The same stall, or a background writer with its own trimming, transfer and backup. The previous epoch would cost a whole download |
| A table of versions by key and epoch | A new column family, which release 0.1 cannot open after a rollback, and one seek per record |
| Replaced values and a rolling sample in each epoch's row | Chosen |

In the rows after epoch N, the first value of a key, whether replaced or sampled, is its value in epoch N. The rows already
travel in transfers and backups and are trimmed oldest first, and a row depends on no earlier one, so nothing else changed.

The first plan tracked which key ranges the samples had covered. That would have leaked key names of sections that a
subscriber may not read, and would have failed when members with different cursors answer one request. It is unnecessary:
the epoch hash is a sum over records, so the client knows that it has every record when the hash matches.

The weight of a row excludes the new fields. Otherwise old and new members would compute different `total_weight`, and a
transfer between them would leave weights that do not increase.

## Results

`python3 -m past_maps`, busy machine (load average 30), the reference map, five members, a new process for each request.
Milliseconds, the worst of three.

| Epochs back | `fetch_past_map`, direct | Through an agent | Without `access` | `fetch_past_intervals`, direct |
| --: | --: | --: | --: | --: |
| 1 | 4 | 23 | 3 | 4 |
| 1,000 | 19 | 36 | 9 | 21 |
| 10,000 | 146 | 194 | 51 | 255 |
| 25,000 | 220 | 244 | 38 | 493 |
| 50,000 | 225 | 291 | 115 | 1,008 |

The time of a map stops growing after one cycle of samples. Intervals need every epoch, at 20 µs each, so a store should
keep its lower bound recent, as the example does.

The cost is at the seal. On 85,000 records with uniform keys (busy machine, load average 65), the new fields take 2.9 µs and
836 bytes for an epoch of one write, 12 µs and 2.6 kB for 10 writes, and 1.6 ms and 203 kB for 1,000.

## Many readers

We assumed that one request per relay at a time would protect the replica. With 60 clients that rewind 20,000 epochs in a
loop, the median commit went from 5 ms to 42 and 47 ms (busy machine, load average 40): every relay had a page of 500 rows
waiting at each of a commit's turns of the event loop. Pages now have 250 rows, and the replica serves one at a time in a third of
its time. The median is then 15 and 18 ms (load average 87); the two changes were measured only together. That pacing also
stretched a single rewind, to 1.2 s at a load average of 95, so the first 150 ms now run unpaced. With that, the median commit
under the 60 clients is 8 and 11 ms against 5 and 7 without them (load average 50), they get 55 maps per second instead of 120,
and a single rewind took at most 0.8 s at a load average of 117. The table above predates the pacing.

## Retention

The oldest needed epoch comes from status reports, which are outside the log, and members already trim independently. It is
therefore a hint with a lifetime, not replicated state. A member that has just started keeps everything within the bound;
otherwise a restart would trim, in its first second, what a blocked PG had kept for hours.
