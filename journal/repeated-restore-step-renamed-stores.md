# A repeated step of the restore runbook renamed running members' stores

Found by a model testing the runbooks.

**Symptom.** After Ctrl-C in step 3, its repetition renamed the new stores of four running members. They continued through
their open files, and the next full restart ended in `data_lost`.

**Cause.** The step renamed whatever store it found.

**Fix.** It skips a running member, and starts none whose rename failed. Stopping each member first was no fix: that would
discard a majority's new stores.

A model testing that fix repeated the step while the members were stopped, which again renamed their new stores. The step
now also leaves a marker file on each member, whose name identifies the restored store.

**Test.** `test_backup_from_before_a_member_replacement_is_restored` in `tests/integration/test_runbooks.py`.
