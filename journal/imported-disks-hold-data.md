# An imported disk holds data before its first boot (S11)

**Found by** models testing the move from Ceph.

**Symptom.** Until they booted, the daemons of an imported PG could be erased as "safe", removed without a tombstone, and lose their pins to the balancer.
After their automatic mark-out, the PG resumed empty. A split before the first boot moved half of the objects off their data.

**Cause.** Only a boot showed that a disk may hold data, and the history had no interval for the time under Ceph. A split was gradual only if a daemon was up.

**Fix.** A pin sets `is_imported` on each of its daemons that has never booted, and the boot clears it. Such a disk may hold data, and has failed. The
finalization of 0.7 sets it for the imports of 0.6: on unbooted daemons that a pin names, or that have been in while a pool has Ceph's hash, because their
pins may be gone. A split is gradual if a map of placement version 2 has an override.

`fetch_past_intervals` lists the time in which no pinned daemon has booted as an interval that may have served. It derives that from the pins and not from
the flag, so that it also reads the epochs that 0.6 wrote. A library of 0.6 computes intervals itself and cannot learn this one. For its sake the PG must not
leave an imported disk without evidence: the automatic mark-out needs every PG to be active, and commands need the verdict for an erasure.

| Option | Why not |
| --- | --- |
| A field of `daemon.create`, which `convert ceph` sets | Other importers and existing files would lack it. A pin already says that the data is there |
| The `instance_id` `unknown`, as after a restore | A restore gives that to empty replacement disks too, which must be marked out |
| Never mark an imported disk out | One OSD that never starts would leave its PGs degraded for good |
| Let a daemon's first disk answer for every earlier epoch | A restored map lacks boots, so the first disk is unknown there. Only the import's interval has the exception |

**Cost.** A program that follows rule 8 of 0.6 takes no disk for an answer in the new interval, so it must learn the exception before it imports with the
library of 0.7. Without status reports, an imported disk that never boots needs `mark-lost` or `force`. Undoing an import leaves tombstones. A pin among daemons
of which some have booted gets the guards, but no interval.

**Test.** `ImportedDiskTest`, `test_store_import.py`, `PinnedPgTest.BalancerReleasesNoPinBeforeItsDisksHaveBooted` and `test_split_before_the_first_boot_moves_no_object`.
