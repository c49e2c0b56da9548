# Three expected failures depended on one attempt

**Found by** a model reading the strict expected failures, after one had passed by chance in CI. None of these was seen to pass.

**Cause.** Each took a transient failure for a kept promise: a barrier with a timeout of 100 ms, a single write of a fenced
instance, and one logged attempt to peer. On a loaded machine the test could then pass, which fails CI.

**Fix.** Each test waits for the broken promise, and passes only if that does not occur within a long timeout.

**Cost.** None while the known issues exist.

**Tests.** `test_old_program_that_returns_before_a_boot_by_peering_passes_no_barrier`,
`test_fenced_instance_cannot_write_after_a_successful_barrier` with `isolated_majority`, and
`test_pg_waits_for_a_daemon_that_served_alone_while_all_others_were_cut_off_from_the_map`.
