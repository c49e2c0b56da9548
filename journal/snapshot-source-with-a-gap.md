# A joining member keeps asking a source that refuses its snapshot

Status: fixed. Found by a model that ran about 5,000 seeds of the simulation; only seed 2091 failed.

## Symptom

Member 4 joins while member 1 is removed. Member 4 asks member 1 for a snapshot every second, and never catches up.

## Cause

From the trace and from reading. A member that has [deferred its history](history-download-delayed-quorum.md) refuses a full
snapshot, and a removed one never fills its gap. `LogFetcher::request_segment` picks the first peer with the longest log, and
the refusal is only logged, so the receiver never tries another.

## Fix

The sender answers with `transfer_refusal`. For 3 s, the receiver then asks the most advanced peer that has not refused,
whichever source Paxos names. That also covers a leader with a gap. If all have refused, it starts again after that time. A
voter that has met a refusal defers its history at once, which a sender with gaps can serve. Release 0.4 ignores the message.

## Test

`simulation.snapshot_source_with_a_gap` runs that seed.
