# A restore missed a deletion in a preferred cache's history

**Found by.** A model testing [the fix for replaced keys](restore-revived-a-key-after-a-preferred-cache.md).

**Symptom.** One history changed a client, an agent or a daemon, and was backed up. Another history deleted it. A restore of the
backup with the other's cache and `--prefer-cache` lacked the record, and a second restore of the backup made it valid again.

**Cause.** The first restore recorded only the source's version, which the cache's history never had. The absence therefore looked
like that of a record which the source had created after the histories diverged.

**Fix.** The restore with `--prefer-cache` finds out from the source whether the record existed at the last shared command
(`shared_credentials.h`): from its audit trail, or where that is trimmed, from its retained epochs. Unless they, or a store of the
cache's history, show that it did not, the restore adds a start state at that command. Later restores then see a deletion.

**Cost.** One more start state for each such record, and one more pass over the source's audit trail and later epochs, whose time
was not measured. If both are trimmed, a later restore also withdraws and names a record that the source had created.

**Test.** `test_deletion_in_a_preferred_cache_applies_to_a_record_that_the_source_had` in
`tests/integration/test_restore_later_evidence.py`.
