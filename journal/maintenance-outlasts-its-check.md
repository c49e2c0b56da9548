# Two maintenances could cover one PG

**Found by** a model testing the operator's tools.

**Symptom.** Without `force`, two of a PG's three daemons were permitted to stop: if one was restarting when its host entered maintenance, or if an override named both.
An override could also name daemons that were down, which stopped the PG at once.

**Cause.** The guard of a maintenance skipped down daemons, as that of a stop does, although the permit lasts beyond their boots. Nothing checked an override's daemons.

**Fix.** A maintenance checks the down daemons that a boot would put to use. An override that names too few available daemons needs the verdict that a higher `min_size`
needs: no PG that can serve may lose that. The module alone cannot judge it, because a drain also writes overrides that keep a PG on its failed daemons.

**Cost.** Such an override makes the controller place its pool. Without status reports, a host whose daemons are down needs `force` for a maintenance, as others did.
The module cannot compute where a removed override leaves its PG, so while any `noout` flag is set, every unforced removal needs that verdict.

**Test.** `test_maintenance_of_a_down_daemon_is_checked_for_the_time_after_its_boot`, `test_override_leaves_min_size_daemons_up_and_outside_a_maintenance`
and `test_removal_of_an_override_leaves_min_size_daemons_outside_a_maintenance`.
