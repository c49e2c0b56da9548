# The recording of revocations failed silently

**Found by.** A model reading this journal's admissions.

**Symptom.** If `revocations.bin` could not be written, `tokens.bin` was not written either, and only the log said so. A
later restore without a store revived revoked tokens.

**Cause.** One exception handler covered both files, and the status had no warning for it.

**Fix.** Each file is written on its own, and health shows `revocations_not_recorded` until a repeated write succeeds.
An acknowledgement [waits for the files](revocation-acknowledged-before-recording.md).

**Cost.** None.

**Test.** `tests/integration/test_restore_restrictions.py`:
`test_failure_to_record_revocations_is_reported_and_spares_the_tokens`.
