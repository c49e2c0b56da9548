# A damaged MANIFEST dropped request ids silently

Found by a model that damaged each file of a store in turn.

One flipped bit in the length of a record of `MANIFEST-*`, or a truncation, left a store that opened as intact. Once that
member led, a retry was applied a second time and overwrote a later write.

RocksDB takes a record that extends past the end of the file for a torn write, and drops it and all later ones. Each table
has its own record, so the table with the progress mark survived while the request ids lost their newest file.

After each sync of a MANIFEST, the store now writes its size and hash to `SYNCED_MANIFEST`. A store whose MANIFEST lacks those
bytes is corrupt, and the member recovers from its peers. A sequence number in every table would detect the same, but adds rows to
each commit. The chosen check costs two more syncs for each flush and compaction. Release 0.4 ignores the file, and its next
MANIFEST has another name, to which the record does not apply.

`DiskDatabaseTest.NoTruncationOfTheManifestDropsRowsSilently` fails without it, and `ToleratesATornEndOfTheManifest` guards the
real torn write.
