# Whether the regression tests fail without their fixes

Many bug files name a test, and do not say that it failed before the fix. A model that wrote none of the fixes checked those of the
bugs that were known at the start of 0.5.

| Method | Result |
| --- | --- |
| 88 integration tests on the programs of 0.4.0 | 70 failed in a check. Ten could not run, and three are expected failures. Five passed: they check that a fix refuses no safe work, or an older limit |
| 12 unit and simulation tests, compiled against 0.4.0 | All failed |
| The fix reverted for four others, which need newer code | All failed |

The other tests need newer code, so a second such model removed each fix from today's code, or gave the tests the `clustermapctl`
of 0.4.0. With the fixes, the same selection had 97 passes, two expected failures and one test that needs another release.

| Bug | Removed | Failed |
| --- | --- | --- |
| [Another process's response](python-client-read-another-process-response.md) | The checks of the process id and of the request id | `test_forked_children_and_their_parent_get_their_own_responses`, and all three cases of `test_response_to_another_request_is_discarded` |
| [Import applied batches again](import-applied-batches-again.md) | The tool of 0.4.0 | 34 cases of `test_import_resumption.py`, among them all three of `test_rerun_on_another_machine_with_force_and_any_batch_size` |
| [Inexact `undo`](undo-was-inexact.md), and [its repetition](undo-reported-applied-as-rejected.md) | The tool of 0.4.0 | 17 cases of `test_undo_exactness.py`, among them `test_maintenance_is_restored`, `test_owner_is_restored` and `test_repetition_returns_the_recorded_result` |
| [`undo` of an unreported pool](undo-deleted-unreported-pool.md) | The tool of 0.4.0 | `test_pool_without_status_reports_is_kept`: exit code 0 instead of 4 |
| [Capacity of erasure pools](capacity-check-overestimated-erasure-pools.md) | The division by `k` | `test_capacity_counts_an_erasure_shard_as_a_fraction_of_its_pg`: refused as 110% full |
| [Global client](global-client-at-exit.md) | `OPENSSL_INIT_NO_ATEXIT` | `test_client_in_a_global_variable_is_destroyed_at_exit` |
| [Programs of 0.2 before a rollback](old-programs-before-a-rollback.md) | The store's format version 1002 | `test_old_program_needs_a_rollback_once_a_daemon_has_served_by_peering`: release 0.2 started its replica |
| [Invented sessions](invented-sessions-and-enrolled-agents.md) | `needs_session_proofs` for an enroller's key, and the filter of boots without features | Nine cases of `test_restricted_authority.py`, among them both of `test_agent_of_an_enroller_shuts_down_a_daemon_only_with_its_proof` and of `test_restricted_node_blocks_a_required_feature_only_without_force` |
| [A rack relay's request limit](rack-relay-request-limit.md) | The shared token bucket | `test_request_rate_limit_of_a_rack_relay_covers_all_of_its_connections`: 39,800 requests in 0.1 s |

One build lacked all of those fixes together. The tests that call the tool's modules directly still had today's modules, so this
shows nothing about them. Of the failures with the tool of 0.4.0, only a few were read; others may come from a changed
message. `test_old_program_does_not_finalize_with_a_restricted_credential` checks release 0.2, and has no fix to remove.
