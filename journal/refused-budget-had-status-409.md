# A refused raise of the budget had status 409

Found by a model's record of requests under faults, whose checker compares each `status` with its HTTP status.

**Symptom.** While a member's memory limits were unknown or too low, `POST /v1/budget` answered `refused` with 409, which means committed.

**Cause.** The gateway's own errors took the HTTP status of their code, and that of `failed_precondition` is 409.

**Fix.** A write that the gateway refuses gets 422 instead, as the leader's refusals do.

**Test.** The last assertion on the budget's refusal in `tests/integration/test_memory_limits.py` fails without the fix.
