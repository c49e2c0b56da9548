# A revocation was acknowledged before its recording

**Found by.** A model reading this journal's admissions.

**Symptom.** If every store was lost within 200 ms after a revocation, a restore revived the credential although every
`tokens.bin` had survived.

**Cause.** A timer wrote `tokens.bin` and `revocations.bin`, and no answer waited for it.

**Fix.** The member that answers asks all members to write the files, and waits for a majority (`revocation_gate.h`). So
does a retry or a cancellation. Its own files would not suffice, because its whole machine may be lost. After 5 s the
answer is `unknown`.

**Cost.** These commands take one more round trip and a file's sync, and get no acknowledgement while a majority cannot
write those files. A member of another release counts as having written them, and a member does not wait for its own
removal. A read can show the result earlier.

**Test.** `tests/integration/test_restore_restrictions.py`:
`test_revocation_is_acknowledged_only_after_a_majority_has_recorded_it`.
The case of members of 0.4 is an expected failure in `tests/integration/test_previous_release_known_issues.py`.
