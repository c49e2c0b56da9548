# One start in 2^20 hid a loss of data

Admitted by the model that wrote [the rule for abandoned incarnations](abandoned-incarnations.md).

That rule takes an incarnation in the next block of 2^20 for a suspect start. An intact start from the last incarnation of a
block is there too. A rollback to before that start then counted as no loss, and a majority that had lost data recovered.

Peers already keep the highest mark of the earlier block. If that is the block's last incarnation, the later mark no longer
counts as abandoned. The remaining error is on the safe side: a really abandoned start at that number counts as a loss.

Skipping a whole block at the boundary was the alternative. An intact member may vote in an incarnation that only one peer
has seen, so a later suspect start could then have chosen the same number.

`AbandonedIncarnation.IntactStartIntoTheNextBlockStillProvesALoss` fails without the fix.
