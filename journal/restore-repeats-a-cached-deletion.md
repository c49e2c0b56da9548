# A restore repeats the deletion that an earlier restore's cache showed (open)

**Found by.** A model running random sequences of restores.

**Symptom.** A client was revoked and granted again. One restore used an older backup, and a cache from between the two commands.
A second, from a backup with the new grant, deleted the client and named it as staying revoked.

**Cause.** The first restore records that it deleted the client, but not at which point of the lost history.

**Fix.** None. Recording the cache's newest version was considered and not implemented: a deletion leaves no version, so a cache
from after a later revocation would look the same, and that client would be revived. The cache's epoch could tell them apart.

**Test.** An expected failure in `tests/integration/test_restore_limits.py`:
`test_newer_backup_keeps_a_client_that_was_granted_again_after_an_earlier_restores_cache`.
