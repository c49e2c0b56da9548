# A restore revived a daemon's key that a preferred cache had replaced

**Found by** a model fuzzing restores, and reduced by another.

**Symptom.** One history reweighted or created a daemon and was backed up. Another history replaced that daemon's key. A restore
of the backup with the other's cache and `--prefer-cache` had the new key. A second restore of the backup made the old key valid.

**Cause.** The cache had replaced the source's version of the record, so the surviving store and the source shared no
version of it, and the different key did not count as a change.

**Fix.** If the surviving store's start states show that both the source and the cache had the record, other access counts
as a concurrent change (`add_cached_changes`): the daemon has no key, the client is revoked and named, and the agent keeps
the newest key. Clients and agents had the same bug. A first attempt in `find_branch_change` also revoked a client whose
order of keys another store proved, so the rule now applies last.

The restore with `--prefer-cache` itself kept the cache's version of a record that both histories had changed, even if the
source had revoked it or replaced its key. No version tells a deletion from a creation in the other history, or a daemon's
replacement from its boot, so `find_source_withdrawal` now reads the source's audit trail and start states. If the trail is
trimmed and no store of the cache's history survives, it withdraws and names the record, even one that the cache's history created.

**Cost.** A restore with `--prefer-cache` reads the source's whole audit trail. That time was not measured.

A deletion in the preferred cache's history is [another bug](restore-missed-a-preferred-cache-deletion.md).

**Test.** `test_key_that_only_a_preferred_cache_shows_as_replaced_stays_withdrawn` and the tests after it in
`tests/integration/test_restore_later_evidence.py`. An independent model read the first fix, found no regression, and wrote the
second, which no other model has tested.
