# A repair left the indexes and totals of a deleted record

**Found by.** A model testing the operator's tools.

**Symptom.** After `clustermapd repair --delete` of a daemon or a client, valid commands faulted with `invalid_map`, and lists
by host or pool had an empty item.

**Cause.** A repair writes without the module, and only a finalization of another module rebuilt the derived records.

**Fix.** The tool sends a second command, for which the workers run the active module's migration steps on a private overlay
(`rebuild_command.h`). The repair itself therefore still applies if the module fails on the map, and the tool then warns.

**Cost.** Other commands wait for one scan of the map; with 200,000 clients, the whole repair took 0.4 s.
Between the two commands, one may still fault.

**Limit.** A worker of release 0.4 would compute another result, so nothing is rebuilt while a member offers a module
other than the active one. The tool says so, and the finalization or a repetition rebuilds the records.

**Independent test.** A model tried undecodable records, killed leaders and mixed clusters, and found two regressions of the first
condition, which only required one release or an upgraded leader. After a restore of a 0.4 backup on new machines, the members
interpreted the rebuild: with 400,000 clients, no command applied for 50 s after a restart. And two members that were downgraded without
a rollback outvoted the leader's result, so the indexes stayed stale without a warning, and health showed `result_diverged`.

**Test.** `tests/integration/test_repair.py`, and `test_rebuild_after_a_repair_waits_for_the_finalization` and
`test_repair_starts_no_rebuild_after_a_downgrade_without_a_rollback` in `test_previous_release_known_issues.py`.
