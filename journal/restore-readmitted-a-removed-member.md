# A restore readmitted a removed member

**Found by.** A model testing restores.

**Symptom.** Member 1 was down while member 5 was replaced by 6. A restore on member 1 deleted the revocation of 5, and
revoked 6.

**Cause.** The restoring member's `members.bin` took precedence over every newer source.

**Fix.** Member ids are never reused, so additions and removals can be merged without ordering their sources. The
restore adds each voter that a source shows, and drops each member that one shows as removed. It stops if the restoring
member was removed, or if only `config.toml` gives the members and lists a removed one.

**Cost.** A restore can no longer readmit a removed id; such a machine needs a new one.

**Test.** `tests/integration/test_restore_histories.py`:
`test_member_that_missed_a_replacement_restores_the_current_members`.
