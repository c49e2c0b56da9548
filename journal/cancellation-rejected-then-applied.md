# A cancellation answered `rejected`, and the command was then applied

Found by two models, one testing the REST API and one testing consensus.

**Symptom.** With concurrent guarded commands, 4 of 24 cancellations got 409 `rejected` with `stale_evidence` and an empty
request id. The command was applied a few indexes later.

**Cause.** The leader makes a cancellation wait for the open command with its request id, and gave it that command's result.
`stale_evidence` does not bind the request id, and the gateway then submits the command again. A cancellation also inherited
the refusal of a command that expired in the leader's queue.

**Fix.** When a command ends without binding its request id, the leader queues the waiting cancellation as a command of its
own. It takes the request id in the same step, so the gateway's next submission gets `cancelled`. A gateway that receives
`stale_evidence` from a leader of 0.4 answers `unknown`. Repeating the cancellation in the gateway was not chosen: it could
lose to the resubmitted command every time.

**Cost.** One more commit for such a cancellation.

**Test.** `test_cancellation_binds_request_id_after_stale_evidence` in `tests/integration/test_final_outcomes.py`.
