# S4: an export that was extracted over a retired store crash-looped

**Found by** a model that moved members away and back in another order.

**Symptom.** RocksDB aborted at each start, and there was no quorum.

**Cause.** It replayed the retired store's write-ahead log, whose file number was higher. The retired member's journal could also
make the export count as behind.

**Fix.** `member prepare` archives a retired store and deletes its journal, and `install` renames a complete store into its place.
For a plain extraction, the permit lists the exported files with checksums, and the first start moves all others to an archive.
It does so only while every listed file is unchanged: otherwise release 0.6 may have opened the store, and the others are its own.

**Cost.** The export and its first start read the whole store.

**Test.** `ExportThatIsExtractedOverARetiredStoreHasOnlyItsOwnFiles` and `test_members_move_onto_each_others_retired_stores`.
