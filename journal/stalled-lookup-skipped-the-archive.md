# A stalled lookup of a request id could skip the archive

**Found by.** A model reading the store.

**Symptom.** In a unit test, a lookup found no result for an applied request id, so a leader would have applied its retry again.
It was not seen on a cluster: the read must stall from before a store's first trimming until after the next compaction.

**Cause.** A thread reads with a copy of the state, but from the current database. The copy showed no archived block, so the
lookup skipped the archive, and the compaction had dropped the index row.

**Fix.** Only a cache-only lookup, which has the current state, skips an empty archive.

**Cost.** One more read in a lookup that already needs the disk, until the first trimming.

**Test.** `ResultArchiveTest.SnapshotFromBeforeTheFirstTrimmingFindsAnArchivedResult`.

An independent model retried 2,362 request ids at random during trimming and leader crashes, and none was applied twice.
