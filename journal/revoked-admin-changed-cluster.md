# A revoked admin token still changed the cluster

Found by a model testing the REST API.

**Symptom.** Of the `POST /v1/revocations` in progress during a `token.revoke`, over 40 per round were applied at later log
indexes, up to 460 ms after the acknowledgement.

**Cause.** Only the module checks a token at apply, and cluster operations and cancellations do not run it.

**Fix.** The worker checks the token of every cluster operation in log order, and rejects it as `forbidden`. A member of 0.4
would compute another result, so the leader asks for this check in the command (`requires_admin_token`), and only if its own
module is active or every member offers it. The leader also refuses cluster operations and cancellations whose token its
installed records lack. During a rolling upgrade that is the only check, so it [waits for unresolved revocations](revoked-admin-before-finalization.md). A
finalization that is rejected for its token does not count as a failure of that module.

**Cost.** One lookup for each cluster operation, and a new field that 0.4 ignores.

**Test.** `test_cluster_operations_check_token_in_log_order` in `tests/integration/test_withdrawn_tokens.py`.
