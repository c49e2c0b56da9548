# A silent relay process counted as having no subscribers

**Found by** a model testing the core.

**Symptom.** After a pause of 3 s, `/v1/sessions` omitted a connected client with `complete: true`, and an unforced
`feature.require` locked it out.

**Cause.** Both awaited only the processes that had answered a poll in the last 2.5 s.

**Fix.** Every answer states its member's process count. The list is complete only with all processes of all members. The
feature check is `unavailable` until a silent process has been missing for 8 further polls with quorum, by when its
subscribers have left it. Waiting without a limit was rejected: one dead member would prevent the first `client.assign`,
which is a fence.

**A cut link** between two followers still let the check pass after those polls, as a model testing this fix found. A first
fix kept the check `unavailable` for such a member. The query now goes [through the leader](barrier-behind-cut-link.md).
That change deleted the first rule, and a model testing it found that the check passed again for a follower of 0.4, which answers
only directly. The rule is back, and [also covers a leader of 0.4](feature-check-under-an-old-leader.md).

**Cost.** For about 10 s after a member fails, or after a gateway gains quorum while one is down, an unforced command that
first requires a feature needs a retry. Of a member of 0.4, one answering process still suffices.

**Test.** `test_silent_roles.py`: `test_feature_check_waits_for_a_silent_relay_process_until_its_subscribers_have_left` and
`test_subscriber_of_a_silent_relay_process_is_not_current_until_it_has_moved`.
