# A restore revived a daemon's key that a preferred cache had replaced (partly open)

**Found by** a model fuzzing restores, and reduced by another.

**Symptom.** One history reweighted or created a daemon and was backed up. Another history replaced that daemon's key. A restore
of the backup with the other's cache and `--prefer-cache` had the new key. A second restore of the backup made the old key valid.

**Cause.** The cache had replaced the source's version of the record, so the surviving store and the source shared no
version of it, and the different key did not count as a change.

**Fix.** If the surviving store's start states show that both the source and the cache had the record, other access counts
as a concurrent change (`add_cached_changes`): the daemon has no key, the client is revoked and named, and the agent keeps
the newest key. Clients and agents had the same bug. A first attempt in `find_branch_change` also revoked a client whose
order of keys another store proved, so the rule now applies last.

**Open.** If one history deleted a record that the other changed, nothing tells that from a creation in the other history,
because a record has no creation version and a cache has no start states. For the same reason, the restore with
`--prefer-cache` itself keeps the cache's version of a client or daemon that both histories changed, even if the source
revoked it or replaced its key. The cache's own replacement looks the same, so a fix would withdraw valid keys. None was tried.

**Test.** `test_key_that_only_a_preferred_cache_shows_as_replaced_stays_withdrawn` and the tests after it in
`tests/integration/test_restore_later_evidence.py`. The last is an expected failure.
