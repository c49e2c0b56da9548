# The retry of an acknowledged revocation got `unknown` without quorum (partly open)

**Found by.** A model testing [the recording of revocations](revocation-acknowledged-before-recording.md).

**Symptom.** A member answered 200, crashed, and then answered the retry with 504. So did a member that caught up from a peer
without quorum.

**Cause.** The answer preceded the write of the index that a majority has recorded, and peers got that index only once.

**Fix.** The answer waits for that write's sync, for at most 1 s so that a stalled disk blocks no revocation. Every member's
status carries the index.

**Cost.** A revocation's answer waits for one more sync.

**Limit.** A member that has the result, but has neither stored the index nor a peer with it, answers 504 until quorum returns.
It may have been down or have run 0.4 at the time. Its state is the same as if no majority had recorded the revocation, so it can
answer 200 only by acknowledging that case too. `GET /v1/commands/ID` has the result.

**Test.** `test_member_that_crashes_after_it_acknowledged_a_revocation_answers_the_retry_without_quorum` in
`tests/integration/test_previous_release_known_issues.py`, and `test_member_that_catches_up_without_quorum_*` in
`test_restore_restrictions.py`, where `test_member_that_missed_the_recording_*` is an expected failure.
