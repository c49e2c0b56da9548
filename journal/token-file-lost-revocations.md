# `tokens.bin` lost revocations

**Found by.** A model testing restores.

**Symptom.** With only `tokens.bin` left, a restore revived a revoked token if an older backup had been restored first,
or if the member had been down for the token's whole life.

**Cause.** A new history overwrote the file. A list that was unchanged was not written, so the file kept an index from
before the backup that had the token.

**Fix.** The file keeps the last list of every other history, in writes that release 0.4 ignores. Separate files were
rejected, because an operator's copy of the runbook would miss them. It also gets the current index after a start, a
snapshot and each change of a token.

**Cost.** One more write at each start, and one list of tokens for each restore.

**Test.** `tests/integration/test_restore_restrictions.py`:
`test_restore_from_an_older_backup_keeps_the_record_of_a_revocation` and
`test_member_that_missed_the_creation_of_a_token_records_its_revocation`.
