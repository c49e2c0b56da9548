# Step 2 of the restore could not be repeated after a refusal

**Found by.** A model testing the runbooks.

**Symptom.** The repetition stopped at `mkdir restore-cache`.

**Cause.** Only a success removed the copies. A file that the operator had moved away on a member also stayed in its copy.

**Fix.** The step removes each copy before it makes it. Other runbooks remove `identity.pem` with `rm -f`.

**Cost.** None.

**Test.** `test_backup_from_before_a_member_replacement_is_restored` in `tests/integration/test_runbooks.py`.
