# The audit trail is searched by its highest timestamps

Status: current. Replaces [the bisection with a margin](audit-search-after-a-timestamp-step.md).

## Problem

`since=TIME` bisected the timestamps with a margin of 1 s. After a larger backward step it skipped commands. A bisection
needs a sorted sequence, and no margin makes this one sorted.

## Options

| Option | Result |
| --- | --- |
| Store the running maximum in each result block | Rows must be equal on all members, so it could start only at a finalization, and older rows would need a second mechanism. One timestamp far ahead would also mask all later ones after its own result is trimmed |
| An index row for each block | One more write in each commit, and a backfill |
| The maximum of each 256 blocks, in memory, filled by searches | Chosen. No stored format changes, and a commit costs nothing |

## Cost

The first search after a replica's start reads the trail up to `TIME`, in pages on the history thread. With 300,000 blocks
of one result each it took 783 ms of CPU time, and the next search 0.9 ms. That extrapolates to 13 s for the default
retention of 5,000,000 results, once. An interrupted search keeps its progress.

## Test

`tests/unit/store/timestamp_index_test.cc` compares it with a linear search.
