# Installing a snapshot exceeded a member's memory (S27)

**Found by.** A model testing the limits.

**Symptom.** In control groups of 2 GiB, a member that installed a snapshot of a cell's map, or of one at the budget, was killed about a second
later and started again from its old store. No restored cell, bare majority or new member became ready.

**Cause.** The installation is one atomic write. Each differing record was copied into a `Mutation`, then into a `rocksdb::WriteBatch`, and then
into a memtable, beside the map itself.

**Fix.** Above 4 MiB of records, the batch refers to the snapshot's `RecordSet`, whose copy takes constant time. The writer thread compares it with
the stored rows, streams the difference into a table file, writes the batch's other rows into one file for each table, and has RocksDB ingest all of
them in one edit of its MANIFEST. The event loop no longer compares the two maps either.

| Option | Why not |
| --- | --- |
| Several smaller batches | A crash between them leaves records that match no hash, which counts as a damaged store |
| Stage the records in rows of their own, and apply them after a marker | It writes everything twice, and release 0.6 could not open a store that stopped halfway |
| Ingest every snapshot | It costs a sync for each table, which a small map on a slow disk does not need |

The files are ordinary table files, so the store's format is unchanged. `write_global_seqno` must be off, because it rewrites a block whose checksum
the store verifies.

**Result.** One run each, on a busy machine, with the map at the budget: a new member joined with a peak of 627 MiB of unreclaimable memory (the tester had
measured 2,163 MiB in a group of 4 GiB), and a bare majority applied a fence after 5 s. A restored cell did after 6 s. No process was killed.

**Cost.** A large installation reads the stored records once and syncs up to ten files, during which the member's other writes wait.

**Test.** `tests/unit/store/table_ingestion_test.cc`.

With the threshold set to 0 in a local build, the 183 tests of snapshots, power losses and random faults that were selected also passed.
