# No PG peered after a restore

**Found by.** A model testing the example store.

**Symptom.** After a restore by the runbook, every PG stayed inactive with all daemons up, because peering needed an
epoch that the cluster no longer retained.

**Cause.** A restore serves no earlier epoch, and the peering rules had no case for unknown intervals.

**Fix.** A new rule in `docs/serving.md`, which the example follows: an unknown interval may have had any daemons, but
at least `min_size`, so the primary asks every daemon and tolerates fewer than that many missing. It waits for the end
of `pause`, since the restored map may lack daemons until then. The rule also covers trimmed epochs. Serving the
backup's retained epochs would not have sufficed: the PG may have moved in the epochs after the backup, which no source
has. A lost pool that is created again under its id looked new, and would have started empty on other daemons; a pool
that was created during a pause now counts as having unknown intervals.

**Cost.** After a restore each primary queries every daemon once for each PG, and `min_size` down daemons anywhere block
every PG until they return or are marked lost. While `pause` is set no PG peers, so a barrier fails if a daemon that
serves by peering is down. The example fetches one more past map for each PG of a new pool.

**Test.** `tests/object_store/test_store_restore.py`.
