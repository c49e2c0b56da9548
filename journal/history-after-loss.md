# The loss of a majority, and the numbers after a restore

Status: partly superseded by [generation-is-a-record.md](generation-is-a-record.md). Commit: 4f8bba1.

## Problem

Two members were stopped, a fence was added, and the other three disks were erased. Recovery ended as soon as all members
had answered, so the cluster continued without the fence and gave one epoch number two hashes. Separately, each restore
added 10^9 to its source's epoch, so restoring an older backup later moved the epoch back, and pool ids and versions
repeated.

## Detecting the loss

| Option | Result |
| --- | --- |
| Refuse when a majority is suspect | Wrong: all disks are suspect at a first start, after a restore, and after a move to new machines |
| Compare the epochs that survivors know | The survivors were stopped, so they know nothing of the lost write |
| Refuse when a mark is ahead of a majority's disks | Chosen. It also refuses when the survivors happen to have everything, which nobody can prove |

Three details came from working through the cases before the simulation ran:

- After a restore the empty members still have progress files of the old history. Ordering the histories by the restore's
  clock fails when that clock is behind an earlier restore's. The restore's marks have write number 0, which no member
  produces, and seeing one clears the loss.
- A member with no file of its own learns of its loss from a peer, possibly after it has answered. The asker therefore also
  compares the mark in the answer with the highest that it knows.
- If blocked members started incarnations or overwrote their progress files, disks that were only unmounted would look
  rolled back for good. They do neither.

In 2,000 seeds, 500 ended with the loss of a majority and a restore.

## Numbers

The clock bounds every history that started at or below it, provided that the average rate stays below one epoch and 1,000
commands per millisecond. A fixed gap cannot do that for two restores from one backup. For a number that is ahead of the
clock (`--min-epoch`, or an earlier release's gap), adding the time since it was observed keeps the lead constant. That
time is the file's ctime, since an archive can set mtime to 1970 and would double the epoch.

Pool ids have 32 bits, so the clock gives only four per second. A random block would collide rarely (4,096 pools in 2^31
ids) but would not be ordered. The margin of 65,536 above every surviving mark covers a burst between two quick restores.
Adding it to the source as well was wrong: with every mark erased, two restores of one backup gave the same id, and a later
restore of an older backup gave a lower one. A source now adds nothing while the clock bounds it, and otherwise the margin
and the elapsed time. Without any mark, only a history that averaged over four new pools a second can still collide.

The audit trail found a command by the count of earlier results. Jumping that count would have trimmed all request ids at
once, so the search now reads each probed block's first index.

Unresolved commands used to run after the restore. A member removal among them emptied the member list, and with a newer
cache any of them could undo a later change. They are dropped.

A wrong guess: that a cache does not name its cluster. The first version compared member addresses; the cache is in a
directory that has the cluster id as its name.

## Unreadable sectors

RocksDB reports `EIO` from opening, reading and compacting alike, the last as a failed write. Counting failures was rejected:
the scrubber needs 17 minutes per 4 GiB to reach the same sector again. After any such failure the replica instead reads the
closed store itself, which costs one sequential read per rejoin, also after a full disk.

## The numbers after a restore, as of release 0.3

| Number | Continues above | Why |
| --- | --- | --- |
| Epoch | The Unix time in milliseconds, and `--min-epoch` | Subscribers download a snapshot and never go backwards |
| `log_index` and versions | The Unix time in microseconds | An `if_version` of the lost history matches nothing |
| Pool id | Four per second since 2026, and 65,536 above every id of a cache or a member's files | A new pool never meets the objects of a lost one. `pool.create` with `id` recreates a lost pool |

Each also exceeds what the source, the caches, the member's `counters.bin` and old stores, and each `--member-dir` show.
That option names another member's directory, and may be repeated. A number that was
ahead of the clock keeps its lead, and no restore adds to it. If the clock is behind and nothing shows the lost epochs,
subscribers that are ahead stay stale and health is critical: restore again with one of their caches or `--min-epoch`.
