# A failed lookup of the request id made a refusal final

Found by a model testing catch-up.

**Symptom.** A token with a scope revoked its client, whose name was then granted on another pool. A member that showed
`history_incomplete` answered the retry with 403 and `retryable: false`. The others answered 200 `applied`.

**Cause.** Before a refusal, the gateway looks for a recorded result. It took an error of that lookup, such as `recovering`
or `connection_lost`, for the absence of a result. The routes for cluster operations did the same.

**Fix.** Both answer 503 with the lookup's error, and the message also has the reason for the refusal. A refusal that is
retryable anyway is unchanged.

**Cost.** While a member lacks request ids, an invalid command with an `Idempotency-Key` gets its final refusal only from
another member.

**Test.** `test_member_without_old_results_gives_a_retry_no_final_refusal` in `tests/integration/test_snapshot_transfer.py`.
