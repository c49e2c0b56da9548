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

The lookup of a request id, trimming, the catch-up of a member's relay, snapshots and backups still read on the loop. For the
first, an election is the remedy: a leader that cannot look up ids cannot admit commands. The others were not moved.

## Cost

Shorter pages from a slow disk, and one `getrusage` for each page. Two thread wakeups for each read.

## Test

`tests/unit/store/history_page_test.cc`, and `tests/integration/test_stalled_history_read.py`, whose case of a backup is an
expected failure.
