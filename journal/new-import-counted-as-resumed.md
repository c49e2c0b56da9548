# A new import counted its own batches as resumed

**Found by.** A model running concurrent imports before a finalization.

**Symptom.** After a leader change, new imports of 80 commands reported a `resumed_count` of about 20.

**Cause.** Any other import's batch in the audit trail makes a run plan again. It then treated its own batches like an earlier
run's: it omitted their deleted overrides, and looked for records that had disappeared.

**Fix.** A run keeps the results of its batches across plans.

**Cost.** None. The needless planning remains.

**Test.** `tests/integration/test_previous_release_known_issues.py`:
`test_unrelated_import_does_not_turn_a_new_import_into_a_resumed_one`.
