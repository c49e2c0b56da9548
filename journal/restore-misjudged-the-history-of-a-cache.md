# A restore misjudged the history of a cache

**Found by.** A model testing restores.

**Symptom.** After every member had moved, a restore with a cache deleted a valid client and revived a lifted fence, and
its repetition revived a revoked client. So did a third restore with the cache of the first. After a restore with the
cache of another branch, the next took a client that the cache never had for revoked.

**Cause.** A cache has no system records. Its history was taken to start at its oldest member's version, which `member
update` raises, and its earlier histories were unknown.

**Fix.** A restore writes its first index, and the index ranges from which the map descends, into each member's record
(`lineage`). `member add` and `member update` copy that field. A cache with versions below those of any restore is of
the first history. Inferring the start from the ratio of versions to epochs was rejected, because 1,000 commands in an
epoch look like a restore.

**Cost.** About 50 bytes in each member's record for each restore. The history that a restore by release 0.4 started has
no such field, so its cache descends from the source only up to the newest of the source's versions that it has.
Any later command of the source stops the restore until `--prefer-cache`, even if the cache had it.

**Test.** `tests/integration/test_restore_caches.py`.
For a cache without `lineage`, `test_restore_limits.py`.
