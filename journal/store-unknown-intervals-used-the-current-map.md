# The example store judged unknown intervals by the current map

**Found by** a model testing the clients and the example store.

**Symptom.** Two daemons acknowledged a write and stopped, and the PG waited. After a trim or a restore it served an older copy,
or none, although one of the two was intact and never marked lost. Before that, the operator had raised `min_size`, removed the
other holder, or replaced the PG's other disks.

**Cause.** [The rule for unknown intervals](restore-blocked-peering.md) tolerated fewer than `min_size` missing daemons, and took
both the value and the daemons from the current map. If every answer was empty, it also took new disks for answers.

**Fix.** Each process remembers the values of `min_size` and the removals that it has seen, and answers a query with them. The
primary uses the lowest value since its newest copy, and counts removed daemons as missing. It takes 1 if no answering process has
run through those epochs, or if there is no complete copy. Recording the acting set with each copy would not suffice, because
the PG may have moved, and been served by fewer daemons, after the newest copy that answers.

**Cost.** Where intervals are unknown, one down daemon blocks a PG until it is marked lost if all daemons have restarted, if the PG
has no copy yet, or if its pool was recreated after a restore. A removal since the PG last served uses up one tolerated daemon.
As before, `min_size` disks that were replaced meanwhile block the PG until they are marked lost, even after the intact holder
has returned, because they may have served without it. A query's answer grows by that history.

**Limit.** The gap of a restore cannot be examined. If every answering process missed both a lower `min_size` and its reversal
in that gap, [a write can be lost](store-restore-gap-hides-min-size.md).

**Test.** The first three tests of `tests/object_store/test_store_unknown_intervals.py`.

An independent model tried restores, new pools, splits, replaced disks and journals of 0.4, and found
[one more loss](store-added-daemon-with-a-replaced-disk.md) and more cases of the cost: a down daemon must also be marked lost after two
restores in one pause, after the restore's epoch is trimmed, or next to a removal that the operator repeats after the restore.
