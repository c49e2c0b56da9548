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
majority is upgraded. It counts only while the reachable upgraded members are no majority. No rule can do better
then: its messages are the same whether its write succeeds or fails, so refusing the second case would refuse every revocation,
and a rolling upgrade must stay available.

**A member's own removal** was at first exempt, because its peers close its connections before they can confirm. Accepting
it as a peer for 1 s more failed: later epochs could reach it. The peers now put their recorded index into their refusal of
its handshake, which it repeats every 100 ms while an answer waits. A peer of 0.4 counts once it has refused for 600 ms. The
test is `test_member_acknowledges_its_own_removal_only_after_the_recording` in `test_revocation.py`.

**Retries without quorum** got 504 for a while, because the member could not ask its peers. That broke the promise that a
retry gets its recorded result on any member, so it was reverted. Each member now keeps in its store the index that a majority
has recorded. The answering member sends it to its peers before its answer, and a member that sees a credential change or regains
quorum also asks for itself. Without quorum, the retry of a later revocation gets 504, and that of an earlier one its result. This
costs one more sync for each such change. A member that is cut off between the result and that message answers 504, where one
that is cut off before the result answers 503. Making the files part of the vote was rejected: an unwritable file would then keep
the revocation, and every later fence, from taking effect.

**Test.** `tests/integration/test_restore_restrictions.py`:
`test_revocation_is_acknowledged_only_after_a_majority_has_recorded_it` and `test_member_without_quorum_*`.
A failed write on members of 0.4 is an expected failure in `tests/integration/test_previous_release_known_issues.py`.
