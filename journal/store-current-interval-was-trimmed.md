# A PG of the example store never peered after a long wait

**Found by** a model testing the clients and the example store.

**Symptom.** A PG waited until the first epoch of its current interval was trimmed. When its daemons returned or were marked lost,
which starts no interval if they are out, it stayed inactive.

**Cause.** Every attempt fetched that epoch, for the past intervals and for the alive confirmation.

**Fix.** The primary holds that map, so it treats only the earlier epochs as unknown. It checks the confirmation from the latest
epoch that it knows to be in the interval. No cost.

**Test.** `test_pg_peers_after_the_start_of_its_current_interval_is_trimmed` in `tests/object_store/test_store_unknown_intervals.py`.

An independent model tried trimming while one, three or all daemons were down, and found no PG that waits for a trimmed epoch.
