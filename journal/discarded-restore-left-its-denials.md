# A discarded restore left its denials in `revocations.bin`

**Found by.** A model reviewing [the fix for repeated restores](restore-denied-its-own-key.md), which caused it. No release has it.

**Symptom.** A restore of the wrong backup was discarded before any start. The restore of the right backup then denied a key whose
denial that backup had lifted.

**Cause.** A restore wrote all of its revocations to its member's `revocations.bin`, and the next restore took the file as evidence.

**Fix.** A restore only removes the entries that its result lacks. The first quorum adds the others.

**Test.** `test_discarded_restore_leaves_no_denial` in `tests/integration/test_restore_denied_keys.py`.
