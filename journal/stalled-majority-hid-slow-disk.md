# Health showed no `slow_disk` while a majority's disks stalled

**Found by.** A model testing the core with frozen file systems.

**Symptom.** With three of five disks stalled, no warning named a disk.

**Cause.** The warning measured only the wait of a sealed epoch, and without a majority no seal is chosen.

**Fix.** It also measures the wait of the oldest unsynced write of the log.

**Test.** `StalledDisk.HealthNamesTheDisksWhileAMajorityStalls` in `tests/simulation/scenarios/stalled_disk_test.cc`.
