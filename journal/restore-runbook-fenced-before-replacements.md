# The restore runbook repeated fences before replacements

**Found by.** A model testing restores.

**Symptom.** After a restore had removed the keys of `min_size` daemons, no PG was active. The runbook's fences exited with
8, and `daemon replace` was refused.

**Cause.** The runbook put the fences first, and did not mention `--force`.

**Fix.** It repeats replacements and removals first, with `--force`. The guard is unchanged: the new disks hold data that
the restored map does not know, so `safe-to-stop --erase` is right, and a replacement records the disk as empty.

**Cost.** None.

**Test.** None, because the step is prose. With five daemons of the example store, two of them replaced, the former order
failed, and the new one reached the barrier and read every object.
