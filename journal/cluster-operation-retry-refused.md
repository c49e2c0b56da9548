# The retry of an applied cluster operation was refused

Status: current. Found by a model fixing the gateway's outcomes.

## Symptom

The retry of an applied `revocation add` got `refused`, because the deny list had filled meanwhile. `budget set` and
`upgrade finalize` had the same order of checks.

## Cause

The gateway checked its own preconditions before the request id.

## Fix

If such a check fails, the gateway looks the id up, and submits a request that has a result, so that the leader returns
it. Cost: one lookup for a refused operation.

## Test

`test_retry_of_applied_cluster_operation_passes_limit_that_was_reached_later` in
`tests/integration/test_final_outcomes.py`.
