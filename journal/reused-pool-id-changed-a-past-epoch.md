# A reused pool id changed a past epoch

**Found by.** A model testing commands and reads.

**Symptom.** After `pool create --id` with a deleted pool's id, the epoch of the deletion named its attributes and
grants with the new pool's name.

**Cause.** `PastPools` preferred a later name of the id to the one that the epoch had deleted.

**Fix.** The epoch that deletes a pool uses the deleted name.

**Cost.** None.

**Test.** `test_pool_with_a_reused_id_does_not_change_the_epoch_of_the_deletion` in
`tests/integration/test_past_pool_names.py`.
