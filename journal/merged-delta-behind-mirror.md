# A canary's restart caused a false hash mismatch

Status: current. Found by a model testing the client library.

## Symptom

18 kills of canaries under load made four agents log `hash_mismatch` 16 times, drop both relays and turn stale.

## Cause

A restarted canary leaves a gap, which the relay sends as a merged delta. The agent applied it to its held epoch, which
the mirror had advanced past its base. Installing a merged delta also discarded the confirmations, as for a snapshot.

## Fix

A merged delta that the mirror has passed is skipped. If the mirror is within the gap and the delta does not apply, the
standby takes over. The confirmations remain, because a merged delta covers only one chain of deltas. No cost.

## Test

`MergedDeltaTest` in `tests/unit/feed/subscriber_test.cc`.
