# A restore from a cache dropped the protection of clients

**Found by.** A model testing the operator's tools.

**Symptom.** An orchestrator created its first client after the backup. After a restore with `--cache`, another
orchestrator could unassign that client, and so readmit its fenced instances.

**Cause.** The protection needs the owner's system record, which a cache lacks.

**Fix.** The restore writes that record for the owner of each client that it takes from a cache or a survivor, if the
owner's token exists.

**Cost.** None.

**Test.** `tests/integration/test_restore_histories.py`:
`test_client_from_a_cache_stays_protected_from_other_orchestrators`.
