# RocksDB could report a missing write-ahead log in a healthy store

Status: current. Found by a model reading RocksDB's changes after 7.8.3.

## Symptom

None in a running cluster. With the writer thread preempted at one point, the next start failed with "Missing WAL", after
which a member discards its store.

## Cause

`SyncWAL()` collects the closed logs under one mutex and records them in the MANIFEST under another. If a flush deletes such
a log in between and the MANIFEST is replaced, the new one lists the log but not its deletion.

## Fix

A flush waits, in `OnFlushBegin`, for the sync that is in progress. Turning off the tracking of logs would hide a real gap,
and a MANIFEST that is never replaced would slow every start.

## Cost

A flush starts up to one fsync later. A sync takes one more uncontended mutex.

## Test

`tests/unit/store/wal_tracking_test.cc` interposes RocksDB's mutex to preempt the thread.
