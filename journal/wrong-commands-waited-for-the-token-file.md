# The wrong commands waited for tokens.bin

**Found by.** A model testing [the acknowledgement of revocations](revocation-acknowledged-before-recording.md).

**Symptom.** While `tokens.bin` was unwritable, an attribute with an escaped `é` got 504. A member without quorum answered the
retry of a revocation with 200, although no file had it.

**Cause.** Any `\u00` or `token.r` counted as a revocation, for every command of that submission. A gateway that cannot
submit a retry looks up the result itself.

**Fix.** The patterns are narrower, and only the answers of matching commands become `unknown`. A retry without quorum
gets `unknown` only [if the member does not know of the recording](revocation-acknowledged-before-recording.md).

**Cost.** A command that was submitted together with a revocation is still answered with it.

**Test.** `tests/integration/test_restore_restrictions.py`: `test_command_that_revokes_nothing_does_not_wait_for_the_token_file`
and `test_member_without_quorum_answers_the_retry_of_a_revocation`.
