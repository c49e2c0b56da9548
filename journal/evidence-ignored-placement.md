# Evidence survived a change of placement

Found by a model testing the storage guards.

**Symptom.** A gateway paused for 0.6 s between the verdict and the submission of a replace. An override moved a PG onto
the erased daemons meanwhile, the replace applied, and 50 of 50 objects were lost.

**Cause.** [The design](evidence.md) held that a move between the check and the apply equals the order in which the guarded
command came first. That is false once the storage system has completed the move and deleted the old copies. The removal
of a temporary acting set has the same effect.

**Fix.** The module records the index of the last command that changed an input of placement, acting sets included, and
evidence names it. The module cannot place every PG within its fuel, so any such change makes evidence stale.

That alone starves a stop under the reference workload, which changes placement many times a second. From the third
attempt on, the gateway therefore adds a deadline of 2 s, within which a change is tolerated. The module never accepts it
for an erasure that rests on reports: PGs that keep moving are not all active, which refuses that erasure anyway.

**Cost.** One more write in each command that changes placement, on the commit path. Under such changes, a guarded command
takes up to two more attempts, or more for an erasure. A stop, or an erasure without reports, on its third attempt can still
be overtaken by a move that completes within 2 s. The fix takes effect at the finalization.

**Tests.** `test_erasure_is_checked_again_after_a_pg_has_moved_onto_its_daemons` and
`test_guarded_commands_pass_between_reweights` in `test_guard_copies.py`, `EvidenceTest.ChangeOfPlacementMakesEvidenceStale`,
`EvidenceTest.MovementDeadlineExcusesAStopButNoErasure`, and the liveness check of `GuardSimulationTest`.
