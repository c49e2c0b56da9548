# `undo` restored a record for a reused id or name

**Found by** a model testing the operator's tools. Another found the cases of overrides, hosts and racks.

**Symptom.** After a daemon was removed and its id reused, `undo` of an earlier `attribute.remove` or `override.remove` gave
the record to the new daemon. A host or rack that had lost its last daemon got its flags and attributes back likewise. For a
deleted pool, `undo` exited with 3 and "not a valid pool name".

**Cause.** `undo` looked for later commands on the restored records, but not on those to which they refer. An item names a
deleted pool `#ID`, which the plan sent as a name.

**Fix.** `undo` is rejected if a later command has created or removed such a daemon, if all daemons of such a host or rack
arrived later, or if the pool is deleted.

**Cost.** It also rejects a host or rack whose daemons were all replaced one by one.

**Between the last check and the commit.** `if_changes_hash` covers only the written keys. Such an `undo` now also has the
leader's `if_no_conflict_after`, and repeats its checks after a conflict. For a batch with `if_changes_hash`, only
`daemon.remove`, `daemon.update` and `host.move` conflict: with the whole list of `order_conditions.h`, constant writes of other
attributes made it fail after 30 s. That remains so before the finalization. A command without effect that has the daemon's
`if_version` was rejected, because each later `undo` would count it as a change of the daemon. From the first such `undo` on, that
leader makes eleven substring searches in each command.

**Test.** `test_record_is_not_restored_for_a_reused_id_or_name`, `test_record_of_a_deleted_pool_is_rejected`,
`test_daemon_id_that_is_reused_after_the_last_check_gets_no_attribute` and the two after it, in
`tests/integration/test_undo_exactness.py`.

An independent model raced `undo` with a removal and a creation 70 times each before and after the finalization, with no wrong
record after the second fix, and tried eight kinds of later commands. One that repeats the host or the rack of a scope's only
daemon [was rejected needlessly](undo-counted-a-command-without-effect.md).

Another measured the cost: `undo` of a host's flag took 0.3 s while eight clients each sent `daemon.update` for another daemon every
0.1 s, and failed after 30 s when they did not pause.
