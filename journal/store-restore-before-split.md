# A restore from before a split aborted the example store's daemons

Status: current. Found by a model testing the fixes of restores.

## Symptom

On the restored epoch, all eight daemons ended with SIGABRT.

## Cause

The restore lowered `pg_count`, and the epoch callback located a PG that no longer existed.

## Fix

The daemon only stops such a PG. Its pool serves again once the split is repeated, as the runbook says. No cost.

## Test

`test_daemons_survive_a_restore_from_before_a_split` in `tests/object_store/test_store_restore.py`.
