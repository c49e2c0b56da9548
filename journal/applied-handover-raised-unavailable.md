# An applied handover raised an error that says that nothing is in the log (S37)

**Found by.** A model testing tenants.

**Symptom.** If the members became unreachable, or the token was rotated, during the barrier, `hand_over_namespace` raised `UnavailableError` or
`RefusedError` without a request id, although the old writer was detached. Go had the same code.

**Cause.** The method passed on the error of its second request.

**Fix.** Every failure after the commit has the barrier's class, the cause's code and the request id, with which the call can be repeated. No other method of
either client sends a second request after a write.

**Test.** `test_applied_handover_whose_barrier_reaches_no_member_names_its_request` in `tests/integration/security/test_namespaces.py`, and
`TestAppliedHandoverFailsOnlyAsABarrier` in `clients/go/failover_test.go`.
