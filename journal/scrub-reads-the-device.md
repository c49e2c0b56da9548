# The scrub read the page cache

A model overwrote 512 bytes of a table file on a loop device. The scrub, which scanned all rows, found nothing until the
file left the page cache. A power loss would have exposed such damage on all members at once.

| Option | Result |
| --- | --- |
| `use_direct_reads` for the store | Every read of the history would bypass the cache |
| `O_DIRECT` for the scrub | Some file systems refuse it, which would need a fallback |
| Evict the files and scan the rows | The block cache still hides blocks, and a scan reads no filters |
| Evict each file with `POSIX_FADV_DONTNEED`, and verify it with `SstFileReader` | Chosen. The verification refills the cache |

The MANIFEST is compared with `SYNCED_MANIFEST` in the same way. A write-ahead log cannot be verified while it is written,
and an idle member keeps one for days, so each hourly pass first flushes its rows to table files.
