# Removals left a majority without request ids

Status: current. Found by a model testing catch-up.

## Symptom

Members 4 and 5 showed `history_incomplete`, and the operator removed 1 and 2 without force. After member 3 crashed, 4 and 5
had a quorum and a leader, but refused every write.

## Cause

[Deferred history](history-download-delayed-quorum.md) relies on some member of every majority having each result. A removal
makes majorities smaller, and its check ignored which members lack results.

## Fix

The leader refuses the unforced removal of a voter as `unsafe_change` if a majority of the remaining voters report that they
lack request ids. Other removals proceed, so that a failed member can be replaced during a download.

## Cost

Such a removal waits for the download. The check uses each member's latest status, so it misses a gap that is not yet
reported.

## Tests

`RemovalDuringCatchUp.LeavesNoMajorityWithoutRequestIds` in `tests/simulation/scenarios`.

A model that did not write the change saw it fail without the fix.
