# A fast clock refused a fence beside a token

Found by a model testing [an earlier fix](token-expiry-by-uncertain-clocks.md), which caused it. With one fast clock in a bare
majority, a batch of a rotation without an overlap and a fence with a TTL was refused. An overlap whose key had a JSON escape
was applied.

**Cause.** The leader searched the whole body for `token_sha256` and `ttl_seconds`, and ignored escapes.

**Fix.** `may_set_token_lifetime` searches each command, and counts an escape that could hide a name as a match.

**Test.** `test_disputed_clock_refuses_exactly_the_lifetimes_of_tokens`.
