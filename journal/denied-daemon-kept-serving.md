# A removed daemon kept serving by peering

Status: current. Found by a model testing the client library.

## Symptom

A whole running acting set that serves by peering was removed or replaced with `force`. It still reached the map
service, and acknowledged a fenced instance's write after that fence's barrier.

## Cause

The epoch that revokes a daemon is withheld from it, so its map shows it as up forever. `get_serving_map` accepted that
stale map and ignored the denial. An agent's denial was also dropped while a direct connection existed, even a stale one.

## Fix

A denied daemon serves only while its map is fresh, which a barrier outlasts. A denial by a relay with an epoch before
the daemon's own does not count. An agent's denial is recorded unless the direct connection is fresh. No cost.

## Test

`test_removed_daemon_stops_serving_by_peering` in `tests/integration/test_library_grants.py`.
