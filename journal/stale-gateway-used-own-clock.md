# A paused or stale gateway judged tokens by its own clock

Found by a model testing the clients.

**Symptoms.** After a pause of 2.5 s, a member whose clock was 2 h slow gave current data to an expired token. With a fast clock, a
valid token got the final 403.

**Cause.** `ReplicaClient` dropped the offset to the [cluster time](cluster-time.md) whenever it was stale. After a pause it is stale,
while the read barriers of waiting requests pass.

**Fix.** It keeps the last time on which a majority agreed, and counts on by the boot clock, which a correction of the wall clock does
not move. The time is never below the known lower bound. A member with quorum and without a time answers 503.

**A second route.** A model testing this fix found that a gateway that starts in a bare majority with a slow clock has no agreed
time, so a pause had the same effect. With quorum it now keeps the upper bound of its replica's status. The test is
`test_paused_gateway_without_a_certain_time_accepts_no_expired_token`.

**Limit.** A member that starts without quorum has only its own clock, and marks its answers as stale.

**Test.** The end of `test_wrong_clock_neither_shortens_nor_keeps_a_token`.
A model auditing the release saw both tests fail without their fixes. No test stepped a running member's clock, so none failed
with the wall clock in place of the boot clock. It added `test_clock_step_without_quorum_changes_no_expiry_of_a_token`, which does.
