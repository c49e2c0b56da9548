# `snapshot purge` verifies nothing (A36, open)

**Found by** a model that reviewed the journal.

**Symptom.** A purge with a version that a down daemon has not trimmed deletes the ranges, so that daemon keeps the removed data until the removal is repeated.

**Cause.** Only a daemon knows what it has trimmed, and it has no way to tell the service.

**Why it is open.** The fix is a feature: a call in each library, a field in the status reports, and a stored version for each daemon and pool, which must outlast the
daemon's failure and follow its disk into a tombstone. No existing program would make that call. What the map has now does not suffice:

| Check | Why not |
| --- | --- |
| Every disk with data is up | A large fleet always has a failed one, so every purge would need `force`. An up daemon may not have trimmed either |
| No daemon has been down since before the removal | A range has a version and no time, and a daemon's version changes with its mark-out. It also misses a daemon that failed with the removal queued |
| Every daemon has held the removal's epoch | Holding it is not trimming it |

No data is lost, and `purged_version` tells a daemon that it has missed removals.

**Test.** `test_purge_keeps_a_removal_that_a_down_daemon_has_missed` is expected to fail.
