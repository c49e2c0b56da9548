# A client with a restricted grant could not load its own cache

Status: current. Found by a model testing the client library.

## Symptom

A client whose grant omits a section restarted during an outage, and had no map although its cache was intact.

## Cause

The cache was written with the permitted sections and loaded with the requested ones, so its hash did not verify.

## Fix

The cache directory records the permitted sections, and a client that requests all starts with those. Trying each subset
of sections would need no file, but would hand a narrow map to a program that has just changed its own options to all
sections. A cache of an earlier release has no such file, and was unusable at the first start after the upgrade,
as another model found. A third found the file outdated after a rollback to 0.4 or a failed write. The snapshot now
decides, unless the file has 0, which says that the application chose its sections.

Cost: a start reads the snapshot file twice, and with a restricted grant verifies the map twice.

## Test

`test_client_with_a_restricted_grant_loads_its_cache` in `tests/integration/test_library_grants.py`, and
`test_cache_loads_although_its_permitted_sections_are_outdated` in `tests/integration/test_library_cache_files.py`.
