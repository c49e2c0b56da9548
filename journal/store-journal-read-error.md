# A read error truncated the example store's journal

Status: current. Found by a model testing the storage system.

## Symptom

One `EIO` on one daemon's journal during its start. The daemon took the error for the end of the file and truncated it.
The short copy then won peering and overwrote the two intact ones: 137 of 200 objects read `absent`.

## Cause

`std::getline` ends on an error as it does at the end of the file, and the journal did not tell them apart. Separately,
peering chose among copies with the same `started_epoch` by the lowest daemon id, on the assumption that they differ in
at most one unacknowledged write.

## Fix

The journal throws unless it has read to the end of the file, and checks the `fsync` of its directory. Among copies of
one interval, peering takes the one with the latest object version, which also covers a disk that loses its last writes
without an error.

The first version hung instead of exiting: the exception left `Daemon`'s constructor after the client's thread had
started a callback that waits for the end of that constructor, and `~Client` joined that thread. The journal now opens
before the client starts.

Cost: A daemon with an unreadable journal does not start.

## Test

`test_unreadable_journal_stops_the_start_and_is_kept` and
`test_copy_that_has_lost_its_last_writes_does_not_replace_the_intact_ones`, in `tests/object_store/test_store_peers.py`.
