# A repeated token command called an invalid secret valid

**Found by.** A model testing the clients.

**Symptom.** During an outage, a repeated `token rotate --request-id` printed a new secret as valid if `command cancel`
reports applied. That reported the first run, and the secret got 401.

**Cause.** The hint assumed that the request id was new.

**Fix.** With a given request id, the hint is to repeat the command with the secret's `--token-sha256`. That sends the same
body, so it succeeds only for this secret, and otherwise fails with `request_id_reused`.

**Cost.** None.

**Test.** `test_clustermapctl_failover.py`: `test_hint_for_a_secret_with_a_given_request_id_tells_whether_it_is_valid`.
