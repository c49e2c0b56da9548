# A repeated restore forgot a directory that the first had read

**Found by.** A model running random sequences of restores.

**Symptom.** A restore from an older backup read a `--member-dir` that showed the withdrawal of a key. A second, from a newer
backup with that key and without the directory, made the key valid again.

**Cause.** A restore recorded only the credentials of its own source, and the older backup lacked this one.

**Fix.** A restore writes the records of each store and `tokens.bin` that it used to
`survivors/` in its member's directory. Later restores read them as they read archived stores. The first fix put them in the data
directory, so they were lost with that one disk. They are now beside `tokens.bin`, and the runbook copies them to every member.

**Cost.** One copy of the map for each such history, on each member, until it is deleted.

Replicating the copies in the map was rejected: it would add a whole map for each lost history to every member's memory and budget.
As for any withdrawal, a restore needs a member's directory that shows it.

**Test.** `tests/integration/test_restore_limits.py`:
`test_repeated_restore_keeps_the_withdrawals_of_a_directory_that_only_the_first_had` and
`test_withdrawal_outlives_the_disk_of_the_member_whose_restore_read_it`; `test_runbooks.py`:
`test_backup_from_before_a_member_replacement_is_restored`.
