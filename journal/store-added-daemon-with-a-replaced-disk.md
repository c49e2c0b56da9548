# After a restore, the example store took an added daemon's new disk for an answer

**Found by** a model testing [the fix for unknown intervals](store-unknown-intervals-used-the-current-map.md). The bug is older.

**Symptom.** A daemon was added after the backup. It and another acknowledged a write and stopped, and its disk was replaced. After the
restore the PG served an older copy, although the other daemon was intact and never marked lost.

**Cause.** The restored map shows no boot of the added daemon, so peering assumed that its current disk was its first.

**Fix.** Each process remembers the earliest boot that it has seen of each daemon. If that precedes a disk that is newer than the
PG's newest copy, the disk gives no answer, as for a daemon of the backup.

**Cost.** A query's answer grows by one epoch for each daemon.

**Test.** `test_replaced_disk_of_a_daemon_that_was_added_after_the_backup_is_no_answer` in
`tests/object_store/test_store_unknown_intervals.py`.

An independent model reviewed the rule, ran that file's tests, and checked that its split helper asserts as much as before.
