# A long poll outlived its token and its quorum

Found by two models, one testing the REST API and one testing reports.

**Symptom.** An open `/v1/epochs?wait_ms=60000` returned a grant that was committed 10 s after its token was revoked, rotated or
expired. With `consistency=linearizable`, it returned 200 and `stale: true` after a loss of quorum.

**Cause.** The router checked the token and the consistency only on arrival. Barriers, plans and queued history reads wait too.

**Fix.** The router authenticates every response with data again, on every route, and replaces it with 401. The outcome of a
command is exempt: its token was checked at apply, and a token may revoke itself. A linearizable poll gives 503 where it would
be stale. Other reads are computed on the state after their barrier, so a later loss of quorum does not make them wrong.

**Cost.** One more SHA-256 and lookup for each read.

**Tests.** `test_long_poll_ends_with_its_token` and `test_linearizable_long_poll_fails_after_loss_of_quorum` in
`tests/integration/test_withdrawn_tokens.py`.
