# Removals forgot disks with data (S9)

**Found by** models testing the example store, the leads of earlier testers and the operator's tools.

**Symptom.** `is_daemon_lost` became true without a declaration, in three ways.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The removal of a replaced daemon whose new disk has not booted, among daemons of 0.5 | The guard looked only at the current disk, and the search for last copies skipped that daemon | Both count the retired disks that are not lost |
| The removal of a daemon of weight 0 that has served in an acting set | `may_hold_data` needed a weight or a report | Every disk that has booted may hold data |
| `clustermapd repair --delete` of a daemon | It wrote no tombstone | It writes one before the deletion |

`pg.set_acting` could have marked its daemons instead. That costs a read for each daemon of each set, and misses the sets that 0.6 has applied.

A repair's tombstone copies nothing from the record, because that may be the one on which native code fails. Its epoch is unknown until the deletion has
applied, so a further repair corrects it if another epoch came between. One repair for both failed: only a pure deletion skips the check of the writes.

**Cost.** A disk that has booted and never had a PG now needs a release too.

**Test.** `TombstoneTest.RemovalIsGuardedForARetiredDiskUntilThatIsLost`, `BootedDiskWithoutWeightLeavesOne` and `test_deleted_daemon_leaves_a_tombstone`.
