# `DaemonPgs` missed an interval within a gap

Status: current. Found by a model reading the journal and the manual.

## Symptom

A daemon went down and came up in skipped epochs, and `update_map` reported no changed PG.

## Cause

It compared only the two maps. The manual left it to the caller to peer again after a gap.

## Fix

After a gap every remaining PG is `changed`. Equal section digests prove nothing, because an override may have been
added and removed. Cost: a caller that skips epochs peers more often, as the manual already required.

`member wait` has a limit that no fix can remove: a subscriber that is cut off and one that has exited both send
nothing. Waiting for the earlier count would hang after any exit. The manual states this again.

## Test

`DaemonPgsReportAnIntervalThatEndedWithinAGap` in `tests/unit/client/pg_history_test.cc`.
