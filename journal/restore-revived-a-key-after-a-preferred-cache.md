# A restore revived a daemon's key that a preferred cache had replaced

**Found by** a model fuzzing restores, and reduced by another.

**Symptom.** One history reweighted or created a daemon and was backed up. Another history replaced that daemon's key. A restore
of the backup with the other's cache and `--prefer-cache` had the new key. A second restore of the backup made the old key valid.

**Cause.** The cache had replaced the source's version of the record, so the surviving store and the source shared no
version of it, and the different key did not count as a change.

**Open.** No fix was attempted.

**Test.** `test_key_that_only_a_preferred_cache_shows_as_replaced_stays_withdrawn` in
`tests/integration/test_restore_later_evidence.py`.
