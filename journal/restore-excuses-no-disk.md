# A restore excuses no disk

Status: current. A model testing tombstones, peering and `import` wrote it.

## The problem

A boot needs no operator, so the operator cannot repeat it after a restore. The restored map nevertheless stated three facts that
a hidden boot falsifies: a daemon is lost, its disk was never used, or it was removed before the PG last peered. In each case the
example store served the older value after that disk had acknowledged a write alone and failed. A second `mark-lost` changed nothing,
and the removal of the "unused" disk left no tombstone.

| Option | Verdict |
| --- | --- |
| Peering asks whether the daemon is lost through the last unknown epoch | It cannot tell trimmed epochs from hidden ones, so each trim would end a declaration. Every storage system would have to change |
| The restore raises `up_from_epoch` | That field identifies a boot, and a disk compares its own creation with it |
| A field for "may have booted" | Barriers, guards and libraries would each have to read it, and those of 0.5 cannot |
| **The restore retracts the three facts** | Chosen. Every reader is right unchanged, and the barrier no longer takes such a process for stopped |

The cost is one more `mark-lost` for each lost daemon after a restore, which names them.

## Other finds

- `daemon.create` and `daemon.set_key` accepted the key of an unreleased disk, which only `daemon.replace` refused. A repeated import
  of the inventory would let the removed disk boot, count as a copy for its own release, and then be erased while in use.
- An import's digests told `2.0` from `2`. After a program had rewritten the file, its applied lines overwrote later changes.

## What held

- `undo` keeps a pool whose only disks are retired. A batch of releases is judged by its latest tombstone.
- 97 variants of a CSV and a JSON file gave the same commands, passed a changed text on to the service, or were rejected with the cause.
- The removal of a drained daemon is refused if it deletes the balancer's overrides, and so moves two shards of one PG. That is true,
  and loses nothing. With the feature `tombstones` it passes, and the PG waits for an acting set or for its recovery.

## Not tried

Erasure-coded peering, for which no store exists, a member's failure during a release, and an import across a restore from a cache.
