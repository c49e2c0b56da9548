# One reader of history deposed a leader with a slow disk

Status: current. Found by a model testing the core.

## Symptom

With 10 ms for each disk read, one page of 100 epochs stopped all writes for 0.4 to 0.5 s and caused an election.

## Cause

History is read on the replica's event loop, and pages were limited in rows and bytes, not in time. An audit page of one
principal could also parse 1,000 batches of 1 MiB.

## Fix

A page of epochs, results or transferred rows ends once it has lasted 20 ms and has blocked. An audit page parses at most
16 MiB. A single read that stalls still blocks the loop, until the others elect a new leader.

## Cost

Shorter pages from a slow disk, and one `getrusage` for each page.

## Test

`tests/unit/store/history_page_test.cc`.
