# A disk is erased in two steps

Status: current.

## The problem

Release 0.5 had four ways to lose an acknowledged write, and each took silence for an answer.

- A restarted daemon's disk may be a snapshot. The example store accepted it alone once the other copies were down and out.
- Across a restore, a process took the lowest `min_size` that it had seen, although it had seen none of the hidden epochs.
- The success of `daemon.remove` or `daemon.replace` was the permission to erase. Its evidence describes the time before the
  command, and a result that a member had accepted before an outage was applied after it, however old.
- Without status reports, the guards counted a new, empty disk as a copy. `daemon.replace` also accepted the current key.

## The rule

Peering waits for a disk until an operator says otherwise, and the permission to erase follows the fact instead of predicting it.
Both commands leave a tombstone. `daemon.release_disk` passes once every PG is reported active, with `min_size` complete copies,
from a map that has the tombstone. That statement stays true for ever, so its evidence is one number, the tombstone's epoch.
It needs no list of copies, no placement index and no hold, and a late result is harmless.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Where the tombstone lives | A flag in the daemon's record, which a library of 0.5 would see as a down daemon and wait for; a record of its own | Its own. An out daemon still changes placement version 1, blocks the reuse of its id, and appears in every list |
| One record for each disk, or each id | Peering asks by id and epoch, and the command is `{id}` | Each id, with up to 8 disks for `daemon.restore_disk` |
| Daemons of 0.5, which take a removed daemon for lost | Require the feature at the first removal; refuse their boots while a tombstone exists; keep 0.5's guard until the operator requires the feature | The last. A required feature binds every subscriber, so a forced removal would have disconnected all VM clients with an old library. Under 0.5's guard, a removal applies only if the PGs are active without the disk, so old daemons and old scripts are as safe as before |
| The current key | Always refuse it; refuse it unless forced; refuse it if a disk has booted with it | The last. `force` is passed for other reasons, and the reference workload repeats one replacement of a daemon that never boots |

## Wrong guesses

- We expected the placement hold and the copy evidence to go. They serve `daemon.mark_down`, `maintenance.enter` and a higher
  `min_size` too, whose verdicts are predictions and can go stale. The check for an erasure and the search for last copies can
  go when the feature is part of the baseline, apart from `safe-to-stop --erase`.
- With the feature required, we first left the replacement of any down daemon unguarded. But the command also tells barriers
  that the process has stopped, so an unforced command would have done what only `force` may. A failed daemon that serves by
  peering keeps the check.
- After the removal of the last daemon of a device class, its pools counted as unplaced and would not have blocked the release.
  The classes of retired disks now count.
- An invariant that a tombstone's epochs ascend failed in the guards' simulation, whose dry runs have no epoch.

## Costs

A PG whose last interval had two daemons, one restarted and one dead, now waits for `mark-lost`, where it waited ten minutes for
the mark-out. After a restore, every daemon must answer or be marked lost.

At first a declaration of loss survived a restore: [restore-excuses-no-disk.md](restore-excuses-no-disk.md).

## A declaration covered a returned disk

A model testing the tombstones found that `mark-lost` or a forced release of a displaced disk also excused the disk that `restore-disk` had
returned, because `lost_epoch` is one bound for a daemon id. A PG then resumed without a write that only the returned disk held. The tombstone
now stores that a disk was returned, and neither command raises the bound for the tombstone alone. Ranges of epochs for each disk would
avoid the daemon's stop, but every library and store would have to learn them.
