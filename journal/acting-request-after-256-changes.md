# The library applied an acting set that was decided 256 changes ago

Status: current. Found by a model testing placement.

## Symptom

A daemon passed a saved map to `request_acting_set` after exactly 256 later changes of that PG's acting set. The request
replaced the current set.

## Cause

A PG's sequence has 8 bits. The controller notices a late notice by its epoch, but the library repeats a request on its
newest epoch, and compared only the sequence.

## Fix

The record counts each sequence's wraps in a new field, which is absent until the first, and the library compares the
full count. The group's `change_count` needs no new field, but covers 256 PGs: it would drop the valid request of a
primary that has held its interval's map through a long backfill. Libraries of earlier releases keep the gap, and so
does a cluster until its upgrade is finalized. Cost: up to 1 KiB for a group with a wrapped sequence.

## Test

`LibraryDropsARequestThatWasDecided256ChangesAgo` in `tests/unit/peering/acting_set_test.cc`.
