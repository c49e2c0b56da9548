# Evidence survived a change of placement

Found by a model testing the storage guards.

**Symptom.** A gateway paused for 0.6 s between the verdict and the submission of a replace. An override moved a PG onto
the erased daemons meanwhile, the replace applied, and 50 of 50 objects were lost.

**Cause.** [The design](evidence.md) held that a move between the check and the apply equals the order in which the guarded
command came first. That is false once the storage system has completed the move and deleted the old copies. The removal
of a temporary acting set has the same effect.

**Fix.** The module records the index of the last command that changed an input of placement, acting sets included, and
evidence names it. The module cannot place every PG within its fuel, so any such change makes evidence stale.

That alone starves a stop under the reference workload, which changes placement many times a second. A first remedy
tolerated a change for 2 s from the third attempt on, which left the same loss within that time. Now the module makes no
exception, and the leader supplies the liveness: after such a stale result it admits no command that may move a PG until the
request has its result, for at most 2 s. The hold is only in the leader's memory, since safety does not rest on it.

| Rejected option | Why |
| --- | --- |
| Bind evidence to the changes that affect its daemons | Any reweight can move a PG onto any daemon, and the module cannot place them all |
| A reservation in the log | The module can only reject a command, not delay it, so valid reweights would fail |

**Cost.** One more write in each command that changes placement, on the commit path. Under such changes, a guarded command
takes more attempts, and meanwhile those changes wait, with the batches of peering requests that contain an acting set. If the
gateway dies between two attempts, they wait the full 2 s. The fix takes effect at the finalization.

**Tests.** `test_erasure_is_checked_again_after_a_pg_has_moved_onto_its_daemons` and
`test_guarded_commands_pass_while_placement_changes_without_pause` in `test_guard_copies.py`,
`EvidenceTest.ChangeOfPlacementMakesEvidenceStale`, `EvidenceTest.ThirdAttemptOfAStopIsCheckedAgainAfterAPgHasMovedOntoItsDaemon`,
`placement_hold_test.cc`, and the liveness check of `GuardSimulationTest`.

A model that did not write the change saw `ChangeOfPlacementMakesEvidenceStale` fail when daemons, pools or overrides
were ignored. No unit test of the guards failed without the check of counted copies on out daemons, so it added
`WithdrawalOfACountedCopyOnAnOutDaemonMakesEvidenceStale`.
