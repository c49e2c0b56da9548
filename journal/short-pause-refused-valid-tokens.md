# A short pause refused every token with an expiry

Found by a model testing [an earlier fix](token-expiry-by-uncertain-clocks.md), which caused it. After pauses of 0.6 s, a
member with quorum and correct clocks answered 503 to 105 of 326 reads with a token that was valid for a year.

**Cause.** The first status after a pause has no time, and the gateway used it until the next one, 200 ms later.

**Fix.** While the quorum lasts, `ReplicaClient` keeps the previous offset and lower bound, which a pause does not invalidate.

**Test.** `test_short_pause_refuses_no_valid_token`.
A model auditing the release saw it fail without the fix.
