# Open bugs that were found while 0.7 was made (T1 to T6)

None of these has had an attempt at a fix. Each has a row in the README's [known issues](../README.md#known-issues), and a test in
`tests/integration` that is expected to fail.

| Id | Found by a model | Symptom | Cause | Test |
| --- | --- | --- | --- | --- |
| T1 | Testing the core | Under reweights in wide erasure pools, a pool whose placement aborts is applied. An idle cluster rejects it | `PlacementTimeLimiter` omits the placements while its CPU time is spent, and the result is then `applied`. `next_indexing_time_` omits the whole map likewise, which nobody has tried | `test_pool_whose_placement_aborts_is_rejected_after_slow_commands` |
| T2 | Testing the core | 64 `member update` with a site on which native code loops blocked a restart for 69 s | Cluster operations are exempt from admission and the fault budget, and [the deferral](poison-backlog-blocked-a-restart.md) covers only map commands | `test_looping_member_updates_do_not_block_a_restart` |
| T3 | Testing the core | A subscriber accepts an agent's credential 8 days after its signing | A member that starts without quorum [signs by its own clock](agent-credential-used-one-clock.md) | `test_fast_clock_of_a_member_without_quorum_extends_no_credential` |
| T4 | Testing the tools | After `client revoke` and a grant with the old key, an instance that `client assign` had fenced is admitted | The revocation deletes the assignment. Keeping it needs a record for every VM that was ever revoked | `test_instance_that_an_assignment_has_fenced_stays_denied` |
| T5 | Fixing restores | A restore with a correct clock and an accepted loss repeats a pool id | `kPoolIdMargin` puts a generation's ids 65,536 ahead of the clock, which reaches them 4.6 hours later. A restore that sees no file of it then starts there. `simulate-restores --first-seed 39810 --seed-count 1` also repeats an id; that seed's cause is not traced | `test_restore_that_sees_no_file_of_a_generation_repeats_none_of_its_pool_ids` |
| T6 | Fixing restores | A host's attributes outlast `repair --delete` of its last daemon | [The rebuild](repair-left-dangling-references.md) removes references to missing records, and a host has no record | `test_deletion_of_the_last_daemon_of_a_host_deletes_its_attributes` |

**What failed in the tests.** T1 needs about 300 reweights in the poison's submission: with 24, it was rejected in 40 of 40 attempts, which serves as
the control. T5 does not show after a first restore from a cache, whose ids followed the clock.

## T7: slow commands after a site's failure

Found by a model repairing the tests. With both releases side by side on an overloaded machine, the demo's slowest commit took 37 s, against 12 s in 0.6. On an idle
machine, one run of 0.7 had 22.7 s, with a p99 of 7.5 s that includes the restart of all members. Fences were alike in both. The guess is that changes of placement
queue for exclusive permits while the pools lack failure domains. It is not traced, and has no test.
