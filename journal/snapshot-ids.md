# Snapshot ids, removed snapshots and inherited attributes

## Problem

The manual suggested keeping a pool's last snapshot id in an attribute. With compare-and-swap, 32 writers got 90 ids for 1,353
conflicts, and a restore of an old backup handed out the same ids again. Daemons had no list of removed snapshots, and no settings by
rack, site or device class.

## Ids

| Option | Result |
| --- | --- |
| The command's `log_index` is the id | Needs no record, and restores already skip it. Not built: the ids of a pool are sparse, so removed ranges never merge, and a batch has only one |
| `log_index` × 1,000 + the index in the batch | Not built: after a restore that exceeds 2^53, which JavaScript and `jq` round |
| **A dense counter for each pool, bounded by numbers that a restore already exceeds** | Chosen |

`snapshot.allocate` rejects an id above both its command index and 1,000 times its time in milliseconds. A restore's first command
index exceeds both, so the restore raises every counter to it. No member file and no subscriber's answer had to learn a new counter.
Pools without a counter start from one system record, which restores and deletions of pools raise. The bound can only be reached by
batches in a generation whose indexes lead the clock.

Five members on one machine of 32 cores, 32 Python processes, 5 s each, alternating, at a load average of 34 to 74:

| | Ids/s | Conflicts | p99, ms |
| --- | --- | --- | --- |
| Compare-and-swap of an attribute | 105, 54, 91 | 9,936; 4,706; 7,809 | 1,264; 2,104; 1,587 |
| `snapshot.allocate` | 2,491; 1,927; 2,009 | 0 | 40, 41, 39 |

All ids were distinct. An allocation publishes 85 bytes, and a batch of 1,000 took 44 and 69 ms.

## Removed snapshots

One record for a pool's ranges would send up to 64 KiB to every VM host for each removal, so each range is a record, keyed by its last
id. A removal that joins two ranges publishes 235 bytes.

A purge names a version and no ids. Daemons trim in the order of the map, so one number describes a daemon's progress, and a range
that has grown since is kept whole. An epoch would need `needs_exact_epoch` on each removal. The service does not verify the version:
that needs a new field in the status reports, and a rule for daemons that are down. `purged_version` lets a daemon detect a wrong one.

**What failed.** The first invariant checked for overlaps with a seek from the range's first id. A seek pays for each record that the
request has deleted, so a batch that removed 1,000 snapshots, oldest first, was quadratic and got `limit_exceeded`. The check now seeks
forward from the last id. A batch that closes many hundreds of gaps newest first is still quadratic in the handler's own seek.

With 10,000 ranges, at a load of about 80: their purge took 165 ms, the pool's deletion 152 ms, and reading them over REST 78 ms.
Through Python, a lookup took 3 µs, the notice of one epoch 0.12 ms, and one after a gap 3.3 ms.

## Attributes

The precedence is Ceph's for its configuration masks: a location beats the device class. `map/attributes.cc` has it once, for the
module and the library. A scope ends with its last daemon, as it does for flags, so a new rack with an old name inherits nothing.

Both notices are functions of two maps and no callbacks. They are therefore exact after a gap and on a filtered host, serve C++, C and Python
alike, and leave the layout of `EpochUpdate` unchanged. If the delta between the maps has no relevant key, they read no record.
With the maximum of 1,536 attributes of 1,000 bytes for one daemon, through Python: a lookup took 6 µs, the notice of an unrelated
epoch 0.1 ms and that of a change 5 ms, and the REST read 54 ms.
