# Returned daemons and disks stayed unused (S42, and S43 in part)

**Found by** three models testing the example store.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A PG stayed inactive after its marked-out daemons returned | Their boots start no interval. The primary requested them as the acting set on the interval's first map, in which they are down | It requests on the newest map, if that has the same mapping. The manual says so |
| A PG did not accept the answer of a disk that `restore-disk` had returned | The disk's absence began at the first epoch of its last interval, and a checkpoint had cut that interval later | It begins at the last epoch that the disk has recorded |
| After `restore-disk`, a boot did not undo an automatic mark-out | The command took `mark_in_on_boot` from the retired record, and `is_in` from the current one | A daemon that is out keeps its own, unless only the replacement had set it |

**Cost.** None.

**Test.** `test_pg_peers_when_its_marked_out_daemons_return`, `test_declaration_for_a_replacement_disk_spares_the_returned_one` and
`TombstoneTest.BootOfAReturnedDiskUndoesOnlyAnAutomaticMarkOut`.
