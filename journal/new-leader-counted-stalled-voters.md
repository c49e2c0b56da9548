# A new leader counted voters with stalled disks

**Found by.** A model testing the [check of stalled voters](stalled-voters-counted-as-responsive.md).

**Symptom.** With two of five disks stalled, a removal within 2 s of a leader transfer was applied and ended the quorum.

**Cause.** `SyncMonitor` took any rise of a voter's reported `durable_index` for a recent sync. A voter's first reply to a new
leader reports old entries. That counted if it arrived after the ballot was established.

**Fix.** Only an index above the leader's initial log and above every earlier report proves a recent sync.

**Cost.** A new leader probes the disks before its first removal or key denial, unless a write has just done so.

**Test.** `StalledDisk.CountsForNoRemovalAfterALeaderChange` in `tests/simulation/scenarios/stalled_disk_test.cc`.
