# Past maps failed at once while one member was cut off

Status: current. Found by a model checking recorded histories.

## Symptom

`fetch_past_map` of a fresh daemon returned `unavailable` after 1 ms of its 30 s.

## Cause

The agent had the epoch from its mirror, and the query went to the lagging member of its feeding relay. That answer was
final.

## Fix

The library repeats the query every 100 ms until shortly before the deadline. By then the member has caught up, or the
feed has moved. Cost: ten small queries per second for each waiting request.

## Test

`DoesNotReplayTheWholeHistoryWhenTheMemberLags` in `tests/unit/client/past_maps_test.cc`.
