# An old copy blocked a PG of the example store

Status: current. Found by a model testing the storage system.

## Symptom

A daemon kept a copy from before the oldest retained epoch. When the PG moved to a set of new daemons that included it,
the PG stayed inactive with every daemon up and three complete copies.

## Cause

Peering fetched the intervals from that copy's `started_epoch` at once. The fetch failed, so it never asked the daemons
of the retained intervals, which had newer copies.

## Fix

After `not_found`, peering halves its step back, queries the daemons of what it can fetch, and continues from the newest
copy that they report. It still fails if it needs a trimmed epoch.

Cost: None in the usual case, which is still one fetch.

## Test

`test_copy_from_a_trimmed_epoch_does_not_block_peering`, in `tests/object_store/test_store_peers.py`.
