# A revocation was acknowledged before its recording

**Found by.** A model reading this journal's admissions.

**Symptom.** If every store was lost within 200 ms after a revocation, a restore revived the credential although every
`tokens.bin` had survived.

**Cause.** A timer wrote `tokens.bin` and `revocations.bin`, and no answer waited for it.

**Fix.** The member that answers asks all members to write the files, and waits for a majority (`revocation_gate.h`). So
does a retry or a cancellation. Its own files would not suffice, because its whole machine may be lost. After 5 s the
answer is `unknown`.

**Cost.** These commands take one more round trip and a file's sync, and get no acknowledgement while a majority cannot
write those files. A read can show the result earlier.

**Members of 0.4** confirm nothing, and at first counted at once. One now counts when it still sends its status 600 ms
after it reported the revocation's epoch, which is three of its write intervals. Revocations take that much longer until a
majority is upgraded. Such a member reports a failed or slow write in no message, so the only stricter rule would
acknowledge no revocation during that time.

**A member's own removal** was at first exempt, because its peers close its connections before they can confirm. Accepting
it as a peer for 1 s more failed: later epochs could reach it. The peers now put their recorded index into their refusal of
its handshake, which it repeats every 100 ms while an answer waits. A peer of 0.4 counts once it has refused for 600 ms. The
test is `test_member_acknowledges_its_own_removal_only_after_the_recording` in `test_revocation.py`.

**Retries without quorum** got 504 for a while, because the member could not ask its peers. That broke the promise that a
retry gets its recorded result on any member, so it is reverted. Such an answer does not prove the recording.

**Test.** `tests/integration/test_restore_restrictions.py`:
`test_revocation_is_acknowledged_only_after_a_majority_has_recorded_it`.
A failed write on members of 0.4 is an expected failure in `tests/integration/test_previous_release_known_issues.py`.
