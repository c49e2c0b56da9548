# A restore withdrew clients that a preferred cache's history never had

**Found by.** A model reviewing [the fix for deletions in a preferred cache](restore-missed-a-preferred-cache-deletion.md), which
caused it. No release has it.

**Symptom.** After a restore with `--prefer-cache`, a restore of the same backup alone revoked clients that only the backup's history
had created: all of them if a `revocation add` preceded the divergence and the source had been restored, and those of the first
epoch after the divergence if the audit trail was trimmed.

**Cause.** The restore stopped reading the trail at each command of the kind `REPAIR`, which a revocation has too. It also skipped
the first epoch after the divergence, because a backup may include unsealed commands of that epoch.

**Fix.** `find_repaired_keys` takes the keys of a repair from its description, and knows that a revocation and a rebuild write no
credential. The search for the source's withdrawals had the same mistake, and uses it too. A restore records in the members'
`lineage` whether its source had unsealed writes, and the first epoch counts if it had none.

**Cost.** One more number in `lineage` for each restore. If the source had unsealed writes and the trail is trimmed, a record that
was created in that epoch still counts as shared, and is withdrawn and named.

**Test.** `tests/integration/test_restore_later_evidence.py`: `test_preferred_cache_deletes_no_client_that_its_history_never_had`
and `test_preferred_cache_keeps_the_withdrawals_of_the_source`. The open case is the expected failure
`test_preferred_cache_deletes_no_client_that_its_history_never_had[unsealed_epoch]`. It adds the unsealed write to the backup file,
because a seal is deferred for at most 25 ms, and no test can be certain to save a backup in that interval.
