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

That first fix counted a stopped voter as complete, although it defers the results when it returns. Another model testing
catch-up found this: after two removals and the loss of one disk, no member had the rows, and health was not critical. A voter
that is unreachable or needs a snapshot now counts as incomplete. A quorum in which nobody can admit commands shows the
critical warning `request_ids_missing`.

## Cost

Such a removal waits for the download, or for the stopped voter.
The check uses each member's latest status, so it misses a gap that is not yet reported.

## Tests

`RemovalDuringCatchUp` in `tests/simulation/scenarios`.

A model that did not write the change saw it fail without the fix.
