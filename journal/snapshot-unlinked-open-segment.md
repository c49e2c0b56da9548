# A cache's new snapshot deleted the deltas that followed it

Status: current. Found by a model testing the client library.

## Symptom

A client replaced its corrupt snapshot, followed the cluster without a `cache_error`, and exited cleanly. Its next start
had no map during an outage.

## Cause

The relay sent the same snapshot as before, so the new segment had the name of an obsolete one. The snapshot's thread
deleted that file while it was open.

## Fix

A segment whose file exists is opened only after the pending snapshot. Cost: the writer's thread waits in that case.

## Test

`test_cache_records_deltas_after_it_replaces_a_corrupt_snapshot` in
`tests/integration/test_library_cache_files.py`.
