# A past map failed with a false hash mismatch

Status: current. Found by a model testing the client library.

## Symptom

A client's grant lost a section during `fetch_past_map`, which failed with `hash_mismatch`.

## Cause

A request fixed its sections at its start, and the agent or relay then sent fewer.

## Fix

Such a request restarts from the first map with the new sections, and waits for that map meanwhile. No cost.

## Test

`test_past_map_arrives_although_the_grant_loses_a_section_meanwhile` in `tests/integration/test_library_grants.py`.
