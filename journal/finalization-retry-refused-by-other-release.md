# A member of another release refused the retry of a finalization

**Found by.** A model testing upgrades.

**Symptom.** During a rollback, the retry of an applied finalization got 422 `request_id_reused` from one member.

**Cause.** The leader compared the hash of the description, which names the module of the member that got the request.

**Fix.** The leader compares only whether both are finalizations or both are rollbacks. The stored hash is unchanged, because
members of 0.4 compute it too. A leader of 0.4 still refuses, so the gateway then looks up the result itself.
The first fix missed the finalization of the active module, which is logged as `CONTINUE_MIGRATION`. If both the leader and
the gateway run 0.4, no code of a later release sees the retry.

**Test.** `tests/integration/test_upgrade.py`: `test_retry_of_a_finalization_gets_its_result_from_a_member_of_another_release`.
With a leader of 0.4: `test_previous_release_known_issues.py`, which has an expected failure for a gateway of 0.4.
