# A repeated restore deleted a recreated credential

**Found by.** A model running random sequences of restores.

**Symptom.** A restore kept a revocation, and the operator created the token, client or agent again. A repetition with a missed
directory deleted it, if that directory's history had itself started with a restore.

**Cause.** That history's start state of the earlier credential counted as one that it shared with the new one.

**Fix.** If a restore of the source started without the credential, and a command has created it since, lower versions are those
of another credential. A recreation with the same access is still deleted.

**Cost.** None.

**Test.** `tests/integration/test_restore_branches.py`: `test_missed_store_of_a_restored_history_deletes_no_recreated_credential`.
