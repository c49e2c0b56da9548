# The example store discarded writes that it held (S10)

**Found by** a model testing the example store.

**Symptom.** After `mark-lost` of both complete copies, an old stray copy overwrote the 20 acknowledged objects of a daemon that was being backfilled.
Separately, a second process with the same instance id got `ok` for puts that were not applied.

**Cause.** Peering took the newest complete copy whole, and a backfill marks its target as partial. Request numbers were kept for each instance, and start at 1 in each process.

**Fix.** Peering adds each object whose version is from a later interval than the newest complete copy, from whichever copy has it. Such an object exists only
after a loss, so nothing else changes. Rule 15 of the manual says so. A client sends a random session id with its numbers.

Keeping the target's earlier `started_epoch` would have passed the reproduction, but loses what a new target has received, and changes the disk's format.

**Cost.** After a loss, a write that timed out can reappear with the acknowledged ones.

**Test.** `test_stale_stray_copy_does_not_overwrite_the_writes_of_a_backfill_target` and `test_second_process_of_an_instance_has_its_puts_applied`.
