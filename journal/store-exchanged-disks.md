# The example store accepted another daemon's disk

Status: current. Found by a model following up on the storage system's bugs.

## Symptom

Two daemons restarted with each other's directory. Each answered for intervals that the disk had never served, and a
confirmed value was lost.

## Cause

The journal stored the epoch of its first use but no identity.

## Fix

The journal stores its daemon id, and a daemon refuses any other. The same mistake had a second form: a daemon that once
started on an empty mount point, and then got its disk back, answered for the interval that the other directory had
served. So the journal also records each instance id before its boot. If the map's latest boot is not among them, the
disk reports the epochs since its last use as an absence, and is no answer for an interval that began in one. A journal
of an earlier release adopts the id of the first daemon that opens it.

Cost: One more synced write at each start. A PG whose only answer is a returning disk waits, where it used to serve an
old value.

## Test

`test_daemon_refuses_the_directory_of_another` and
`test_returning_disk_does_not_answer_for_an_interval_that_another_one_served`, in
`tests/object_store/test_store_peers.py`.
