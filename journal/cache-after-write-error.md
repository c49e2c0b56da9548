# After a write error, an idle cache stayed empty

Status: current. Found by a model testing the client library.

## Symptom

An agent's disk was full when it got its map. Space was freed, no epoch followed, and a restart during an outage had no
map.

## Cause

Only a new epoch repeated the write.

## Fix

The cache keeps the last epoch while an error or a pending snapshot may lose it. It writes that epoch and the mark again
every 5 s, and once more when it closes. Cost: that epoch stays in memory meanwhile.

## Test

`WritesTheLastEpochAfterAnErrorWithoutAnotherEpoch` in `tests/unit/client/map_cache_test.cc`.
