# A fast clock rejected the rotation of a valid token

Found by a model testing clocks. With one clock 2 h ahead in a bare majority, `token.rotate` of a token with an hour left got
the final 409 "has expired, so ttl_seconds is required".

**Cause.** The module has only the upper bound of the [cluster time](cluster-time.md).

**Fix.** The gateway turns that result of the dry run into 503 `unavailable` while the bounds are over 5 s apart. If they
separate between the dry run and the proposal, the rotation can still be rejected.

**Test.** `test_disputed_clock_rejects_no_rotation_of_a_valid_token`.
