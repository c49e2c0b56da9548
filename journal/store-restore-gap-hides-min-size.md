# A restore hides a lower `min_size` from daemons that were cut off

**Found by** the author of [the fix for unknown intervals](store-unknown-intervals-used-the-current-map.md), and reproduced by a model
testing it. Open.

**Symptom.** All daemons but one were cut off from the map. The operator lowered `min_size` to 1, that daemon acknowledged a write and
stopped, and the operator raised the value again. After a restore the others returned without a restart, and served the older copy.

**Cause.** Peering trusts a process whose only gap ends at a restore. That gap can hide any number of epochs.

**Why it is open.** The answering processes hold the same maps and copies as after a restore in which that daemon merely stopped, so
no rule of the store can tell the two apart. A rule that is safe here makes one down daemon block every PG after every restore until it is
marked lost, which also gives up writes. The library would have to expose the last epoch before the restore, or the epoch of a pool's
last change. That new interface was not attempted.

**Workaround.** Set the lowest `min_size` since the daemons were cut off before you unset `pause`.

**Test.** `test_pg_waits_for_a_daemon_that_served_alone_while_all_others_were_cut_off_from_the_map` in
`tests/object_store/test_store_unknown_intervals.py`, an expected failure.
