# A restore repeats the deletion that an earlier restore's cache showed

**Found by.** A model running random sequences of restores.

**Symptom.** A client was revoked and granted again. One restore used an older backup, and a cache from between the two commands.
A second, from a backup with the new grant, deleted the client and named it as staying revoked.

**Cause.** The first restore records that it deleted the client, but not at which point of the lost history.

**Fix.** The start state has the epoch of the cache that lacked the credential, and the members' `lineage` has the epochs from
which a map descends. If the restored map descends from that epoch, a command has created its credential since. The deletion still
counts if the earlier restore read later commands of that history than this one can, because those may have revoked it again.
The cache's newest version would not do: a deletion leaves none.

**Cost.** One more range in `lineage` for each restore.

**Test.** `tests/integration/test_restore_limits.py`:
`test_newer_backup_keeps_a_client_that_was_granted_again_after_an_earlier_restores_cache` and
`test_second_revocation_that_only_an_earlier_restore_has_read_is_kept`.
