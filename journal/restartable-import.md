# Restartable import

Status: superseded by [imports-store-their-commands.md](imports-store-their-commands.md). Commit: e675e82.

## Problem

A map with 600,000 clients takes about 680 batches. An import can be killed between a batch's commit and its answer,
and `daemon.create` is not idempotent, so a plain rerun stops at `already_exists`.

## Options

The first three were rejected by reasoning and not built.

| Option | Assessment |
| --- | --- |
| Ignore `already_exists` | Hides a real id collision, and repeats grants over later changes |
| A local file with the last acknowledged line | Wrong for the batch in flight |
| Request ids derived only from the file's contents | Needs no local state, but a file that is imported regularly, such as one that sets `noout`, would succeed without effect from the second time on |
| Request ids derived from a random import id, the batch's index and its contents | Chosen. The cluster's recorded results are the checkpoint. The id is stored until the import succeeds |

A rejection is recorded too, so an unchanged batch would stay rejected after its cause is fixed. Request ids therefore
end in an attempt number, and a rerun uses the first that has no rejection.

## Measurements

`PYTHONPATH=bench:tests /usr/bin/python3 -m cli`: five members on one 32-core machine with a load average near 56, one
run each.

| Commands | Elapsed | CPU time of the tool |
| --: | --: | --: |
| 68,001 | 6.0 s | 1.0 s |
| 680,001 | 68.6 s | 9.0 s |

The rest is the latency of one batch after another. Concurrent batches were not tried: a command may depend on an earlier
one, and requests on different connections have no order in the log.

## A wrong guess

The first CSV reader refused every unknown column, which rejects an ordinary inventory with a `remarks` column. Ignoring
them all would drop the keys in a column named `pubkey`. An unknown column is now an error only if its name resembles an
absent optional column.

## The rules, as of release 0.3

Columns may be in any order, and the last two are optional. Other columns are ignored with a warning. The delimiter is a
comma, a semicolon, a tab or `|`. With commas, an integer weight that is followed by digits, as in `6,82`, is refused as
ambiguous: write `6.82`, or `6.0,82`.

Every run also compares the file with the map. It skips the creation of a daemon that exists with the same fields. Without
`--request-id`, it repeats the commands for a daemon that an earlier run created and that no longer exists. Any other
missing daemon, pool, client, token, relay or agent is named, with exit code 11, and not restored: it may have been revoked.
