# A restore took an inherited absence for a new deletion

**Found by.** A model running random sequences of restores.

**Symptom.** A token was revoked and created again, and a restore kept its later secret. Another restore used a backup from
between the two commands. A third, from the first one's backup, deleted the token.

**Cause.** An absence counts as a deletion at the survivor's last command, although that history had inherited it.

**Fix.** An absence is no deletion if the survivor left a history without the credential, and the source has a copy of what that
same history created later.

**Cost.** None.

**Test.** `tests/integration/test_restore_branches.py`:
`test_history_that_started_between_a_deletion_and_a_recreation_deletes_nothing`.
