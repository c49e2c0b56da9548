# A joining member keeps asking a source that refuses its snapshot

Status: open. Found by a model that ran about 5,000 seeds of the simulation; only seed 2091 failed.

## Symptom

Member 4 joins while member 1 is removed. Member 4 asks member 1 for a snapshot every second, and never catches up.

## Cause

From the trace and from reading. A member that has [deferred its history](history-download-delayed-quorum.md) refuses a full
snapshot, and a removed one never fills its gap. `LogFetcher::request_segment` picks the first peer with the longest log, and
the refusal is only logged, so the receiver never tries another.

## Fix

None has been tried. The refusal should reach the receiver, which should then prefer another peer.

## Test

`simulation.known_issue_snapshot_source_with_a_gap` passes only while that seed fails in this way.
