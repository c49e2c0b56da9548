# A restore applied a revocation a second time

**Found by.** A model running random sequences of restores.

**Symptom.** Two restores had each kept one revocation, and the second cluster granted the client again. A third restore
with the first one's store deleted it.

**Cause.** That store's deletion looked like one that the source had never seen.

**Fix.** If both started by deleting the same version, the source's credential is a later one, and that deletion does
not concern it.

**Cost.** None.

**Test.** `tests/integration/test_restore_branches.py`:
`test_revocation_that_two_restores_kept_spares_the_client_that_was_granted_again`.
