# Empty members adopted the history of a member that missed a restore

Found by a model testing the operator's runbooks.

**Symptom.** One member was off during a restore and booted with its old store. The empty members that reached it before the
restored member took its log, and no quorum formed. Health advised starting them empty, which the operator had just done.

**Cause.** An empty member fetches from whichever peer is ahead. The entries are chosen, so it then ignored the restored member.

**Fix.** A store records that it was empty and has not finished a recovery. If such a member meets a conflicting history with a
later ballot, and reaches no voting majority of its own, it renames its store to `before-restore-TIME` and starts again. No
vote relies on that store. For 10 s it then fetches no log of an earlier ballot, or it could repeat the race.

A member that has ever voted with its store still halts and changes nothing.

**Cost.** The renamed copy occupies the disk until it is deleted. `PaxosState` has a new field.

**Test.** `test_empty_member_discards_the_log_of_the_old_history` in `tests/integration/test_missed_restore.py`.
