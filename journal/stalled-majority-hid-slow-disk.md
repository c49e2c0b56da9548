# Health shows no `slow_disk` while a majority's disks stall

**Found by.** A model testing the core with frozen file systems.

**Symptom.** While every majority needs a stalled disk, no warning names that disk. A refused write says that disks are the cause.

**Cause.** The warning measures only the wait of a sealed epoch, and without a majority no seal is chosen.

**Open.** No fix was tried, for lack of time. `Node::add_warnings` should also measure the age of the oldest of `unsynced_writes_`.

**Test.** `test_health_names_the_stalled_disk_that_a_majority_needs` in `tests/integration/test_stalled_disks.py`, an expected failure.
