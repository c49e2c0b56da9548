# The simulator's own flags made its overrides unsafe

**Found by** a model that ran `scripts/demo` after the fixes of release 0.7.

**Symptom.** One of two demos failed with `expected_status`: an `override.remove` was rejected as `unsafe_change`.

**Cause.** The workload set `noout` on random hosts. The guard of overrides now counts such a host as in maintenance, so it rightly refused
an override whose PG also had a daemon in the failed site.

**Fix.** The workload toggles `norecover`, which no guard reads. Accepting the refusal would have weakened the check of each command's status.

**Cost.** The simulator's figures do not include the check of an `override.remove` during a maintenance.

**Test.** `test_site_is_fenced_and_evacuated_and_its_instances_stay_denied` has the same conflict, but rarely meets it.
