# A scan ended without an error at a damaged block

Found by a model that checked RocksDB 7.8.3 against its reported bugs.

With one flipped bit in the first block of a table file, a scan of that level ended there with the status OK. The filter of
request ids then lacked all later ones, so retries were applied twice. The hourly scrub had the same blind spot.

RocksDB's merging iterator drops the status at a file boundary when it handles range deletions. The store writes none, so scans
now set `ignore_range_deletions`, at no cost.

`DiskDatabaseTest.ScanReportsDamageInTheFirstBlockOfALaterFile` fails without it.
