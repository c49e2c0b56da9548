# A repeated import was unprotected (the kind of S11)

**Found by** a model testing the fix of S11.

**Symptom.** An import without keys was deleted before any boot, and applied again. Its daemons could then be marked out without `force`, and their PGs started empty.

**Cause.** Since the fix of S11, the deletion leaves tombstones, and a daemon with a tombstone did not count as imported. Releasing such a tombstone
raises `lost_epoch`, which also ended the protection.

**Fix.** A tombstone that has only removed imports does not prevent `is_imported`. An import is awaited until a declaration covers an epoch of its own disk,
and `fetch_past_intervals` uses the same condition.

**Cost.** None.

**Test.** `test_import_that_is_repeated_after_its_deletion_waits_for_its_holders`.
