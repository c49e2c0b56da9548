# The example store read an old value after the replace of a running primary

Status: current. Found by a model testing the storage system.

## Symptom

`daemon replace` of a running primary whose agent lagged. The successor booted within the 2 s lease and confirmed a
write, and the replaced process then served the old value.

## Cause

Peering skipped the wait for a lease if its holder had answered the query, and compared only daemon ids. The successor's
own answer thus stood for the replaced process.

## Fix

A lease records its holder's instance id, and only an answer of that process ends it early.

Cost: A successor waits up to 2 s before it serves.

## Test

`test_successor_with_a_new_disk_waits_for_the_lease_of_the_replaced_process`, in
`tests/object_store/test_store_peers.py`.
