# A repeated restore revived revoked credentials

**Found by.** A model testing restores.

**Symptom.** A restore was repeated with a directory that the first had missed, or with a cache from after an earlier
restore. A revoked admin token and client returned, a permanent fence got an expiry, and a fenced instance was assigned
again.

**Cause.** Survivors were ordered by command index, so the first restore's output outranked the store of which it had
copied an older state. Records of a cache were judged by the backup's position in the history.

**Fix.** Each restore records its first index, the index ranges of the cache and the stores that it read, and the
original version of each credential that it copied. A version then names a position in the tree of histories
(`lineage.h`), and each credential is decided on its own: among the newest states that had it, a deletion wins, and
otherwise the change that supersedes the others. A fence counts unless a state that had it has lifted or replaced it.
Taking the highest version was rejected for clients: a later assignment in one history would bring back a key that the
other had withdrawn, so such a client is revoked and named. The fences no longer depend on epoch numbers, which had also
hidden a fence in the backup's unsealed epoch; that case was found by reading and has no test of its own.

A cache of another branch replaces the source's records without revoking them, so the restore also records which commands
it replaced (`test_restore_with_the_cache_of_another_branch_revokes_nothing_in_the_next`). The cache's
[lineage](restore-misjudged-the-history-of-a-cache.md) shows them.

**Cost.** One system record for each restore, and one for each credential that a restore copies. A credential that one
history revoked and a parallel one created again stays revoked. Restores by release 0.4 or earlier recorded no inputs,
so a repetition needs the original backup.

**Test.** `tests/integration/test_restore_histories.py`:
`test_repeated_restore_takes_the_directory_that_the_first_missed`,
`test_second_restore_with_a_cache_keeps_later_revocations` and
`test_client_that_two_histories_changed_keeps_no_withdrawn_key`.
