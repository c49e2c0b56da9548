# A repeated restore forgot a directory that the first had read

**Found by.** A model running random sequences of restores.

**Symptom.** A restore from an older backup read a `--member-dir` that showed the withdrawal of a key. A second, from a newer
backup with that key and without the directory, made the key valid again.

**Cause.** A restore recorded only the credentials of its own source, and the older backup lacked this one.

**Fix.** A restore writes the records of each store and `tokens.bin` that it used from another directory to
`data/survivor-*.bin`. Later restores read them as they read archived stores.

**Cost.** One copy of the map for each such history, on the restoring member, until it is deleted.

**Limit.** If that member's disk is lost too, no member's directory shows the withdrawal, and the key is valid again. Backups and
caches do not carry the copies. Replicating them in the map was not attempted: it would add a whole map for each lost history to
every member's memory and budget.

**Test.** `tests/integration/test_restore_limits.py`:
`test_repeated_restore_keeps_the_withdrawals_of_a_directory_that_only_the_first_had`. The limit is the expected failure
`test_withdrawal_outlives_the_disk_of_the_member_whose_restore_read_it`.
