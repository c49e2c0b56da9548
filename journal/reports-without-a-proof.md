# Reports without a proof counted too soon, or never (A15, A16)

**Found by.** A model that read the costs in `failure-reports-with-proof.md`, and one testing the storage daemons.

**Symptom.** Among daemons that probe no witnesses, isolated hosts in most racks marked healthy daemons down (A16). A hung daemon with
peers in under half of the racks stayed up without a limit (A15).

**Cause.** A reporter has no vote if more hosts report it than its target. But a majority of the racks counted at once, before the reports
against the reporters could arrive. And nothing less than half of the racks ever counted.

**Fix.** Every vote waits 4 s. Three other racks suffice after 8 s, if no rack but the target's reports the reporters.

**Cost.** Without proofs, a dead daemon goes down after 3 s of silence and a hung one after 4 s, where most racks' reports counted at once.

**What remains.** If the reports against the isolated hosts never arrive, or those hosts have as few peers as their target, the controller
gets exactly the notices of a hung or an isolated target. No rule can both keep that target up and mark the hung one down: only probes tell
them apart. The fix of A15 extends that case from most racks to three, as in release 0.5. A hung daemon with peers in under three other racks
of many still stays up, with `mark_down_blocked`.

**Test.** `WithoutProbes.*` in `tests/unit/liveness/scenario_test.cc`, one of which is the expected failure for the rest of A16.
