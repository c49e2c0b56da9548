# An archived store reverted a rotation

**Found by.** A model testing restores.

**Symptom.** A second restore had copied new keys from a directory that the first had missed. A third, from a current
backup, brought the old keys back from the archive of the first.

**Cause.** A copied credential has the low version of its origin, so every store that shared a later index with the
source seemed to have had it, and to have changed it since.

**Fix.** The shared index counts only for a version of the source's own histories.

**Cost.** None.

**Test.** `tests/integration/test_restore_branches.py`:
`test_archived_store_does_not_revert_a_key_that_a_later_restore_copied`.
