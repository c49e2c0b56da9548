# A fenced client behind a stale relay was never told

Status: current. Found by a model testing delivery.

## Symptom

The replica of a direct client's member was paused, and the client was fenced. Members with quorum refused its standby
connection four times as `blocklisted`, but after 50 s it still reported no denial.

## Cause

Any error of the standby link was discarded.

## Fix

While the feed is suspect, a standby's denial in a later epoch than the held one closes both links and is reported.
`forbidden` is excepted, because it can concern one relay's rack. No cost.

## Test

`test_fenced_client_behind_a_stale_relay_is_denied_until_the_fence_is_lifted` in
`tests/integration/test_library_grants.py`.
