# One reader of history deposed a leader with a slow disk

Status: current. Found by a model testing the core.

## Symptom

With 10 ms for each disk read, one page of 100 epochs stopped all writes for 0.4 to 0.5 s and caused an election.

## Cause

History is read on the replica's event loop, and pages were limited in rows and bytes, not in time. An audit page of one
principal could also parse 1,000 batches of 1 MiB.

## Fix

A page of epochs, results or transferred rows ends once it has lasted 20 ms and has blocked. An audit page parses at most
16 MiB.

One read that stalled still caused an election. The roles' reads of results and epochs now run on two threads, one of them for
relays, each on a snapshot of the ranges and of the unwritten batches. If a read fails there, the loop repeats it, because
only the current ranges tell a trimmed row from a missing one.

Trimming, the catch-up of a member's relay, snapshots and backups now read on threads too. The loop applies a trimming plan
unless a snapshot was installed meanwhile. It completes a transfer chunk with the rows that were appended during the read, which
are in memory, and with the state. A thread also writes `members.bin`. The loop waits 100 ms for it, and without limit only for
the first file of a member that could bootstrap.

The leader looks up request ids only in memory and in RocksDB's cache. After a miss, the submission waits for a thread, and others
pass it. If one of its ids gets a result during that read, the read is repeated. A read that lasts an election timeout makes the
leader hand over, because it may be unable to admit any command.

A member that downloads its history still reads on the loop, and so does the first seal after a start, for one row.

## Cost

Shorter pages from a slow disk, and one `getrusage` for each page. Two thread wakeups for each read.

## Test

`tests/unit/store/history_page_test.cc`, `tests/simulation/scenarios/stalled_lookup_test.cc`,
`DiskDatabaseTest.CacheOnlyReadMissesARowOfATableFile` and `tests/integration/test_stalled_history_read.py`. The latter's tests of
trimming, a relay's catch-up and `members.bin` failed on a build that did that work on the loop again.
