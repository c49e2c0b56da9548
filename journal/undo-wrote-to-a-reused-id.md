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

**Open.** A removal and a creation that both fall between the last check and the commit are missed, because
`if_changes_hash` covers only the written keys. Closing that needs removal marks for daemons, hosts and racks in the module,
which was not attempted.

**Test.** `test_record_is_not_restored_for_a_reused_id_or_name` and `test_record_of_a_deleted_pool_is_rejected` in
`tests/integration/test_undo_exactness.py`. The expected failure is
`test_daemon_id_that_is_reused_after_the_last_check_gets_no_attribute`.
