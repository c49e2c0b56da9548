# Tokens were judged by an uncertain time

Found by a model testing the core.

**Symptoms.** With a bare majority and one clock 2 h ahead, a valid token got the final 401 on every member. So it did for
200 ms after the start of a member with a wrong clock. For 200 ms after a pause, a member accepted an expired token.

**Cause.** The gateway took the upper bound of the [cluster time](cluster-time.md) for the time, and an unknown offset for 0.
After a pause, the replica made a status and recorded readings before `ClusterClock` had advanced. The latter also raised
the lower bound by the pause, which could expire a fence early.

**Fix.** The gateway answers 503 `unavailable` while the bounds are unknown or disagree on a token's expiry. After a pause,
`ClusterClock::is_outdated` keeps readings out, and the status has no time. The median is no fix: two of three running clocks
may be wrong. The fast clock also turned an overlap of 3 s into 2 h, so the leader refuses a token's TTL or overlap while
the clocks of no majority agree.

**Cost.** Tokens with an expiry get 503 for about 200 ms after a member's start, or a pause that costs it the quorum.

**Tests.** `test_fast_clock_in_bare_majority_causes_no_final_refusal`, `ClusterClock.PauseIsNotAddedToLaterReadings`.
A model auditing the release saw the second fail without its rule. No test failed if the status had a time after a pause, so it
added `PausedClock.StatusHasNoTimeUntilTheClockHasAdvanced`, which does.
