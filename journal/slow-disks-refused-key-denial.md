# An idle cluster with slow disks refused key denials and removals

**Found by.** A model testing the [check of stalled voters](stalled-voters-counted-as-responsive.md), which caused it.

**Symptom.** With an fsync of 1.2 s, writes were applied, but a key denial and a forced removal got 503. Release 0.4 applied both.

**Cause.** The leader declines such a command until its probe is synced, and the forwarder refused it after 1 s.

**Fix.** The forwarder waits up to 4 s for a probe.

**Cost.** If the disks do stall, the refusal takes 2 to 4 s instead of 1 s. A forwarder of 0.4 keeps its 1 s, and its 503 is retryable.

**Test.** `StalledDisk.RemovalWaitsForASlowProbe` in `tests/simulation/scenarios/stalled_disk_test.cc`.
