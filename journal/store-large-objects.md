# Large objects blocked the example store's backfill

Status: current. Found by a model testing the storage system.

## Symptom

With 20 objects of 4 MiB in a PG, every backfill attempt was reset, and a drain never ended.

## Cause

A batch held 64 objects whatever their size, and a message is limited to 64 MiB. Activation also sent all its changes in
one message, and nothing limited a value to what recovery could move.

## Fix

A read returns at most 1 MiB, or one object. Activation sends all but the last batch as backfill, which marks the copy
as partial, and checks that the source's versions have not changed since its query. A `put` of over 16 MiB gets
`too_large`.

Cost: Values between 16 and 64 MiB, which could be written before, are refused.

## Test

`test_pg_with_large_objects_moves` and `test_value_above_the_limit_is_refused`, in
`tests/object_store/test_store_peers.py`.
