# One slow plan blocked every plan of a member

Found by a model testing the REST API.

**Symptom.** A reader requested `/v1/reweight` on a map with 100 million PGs and disconnected. `/v1/balance` had no answer,
even after the deletion of all pools.

**Cause.** Plans run one at a time, without a timeout, and one principal could take all four slots.

**Fix.** A plan is interrupted after 20 s if another one waits, and otherwise after 300 s or when the gateway stops. The
principals take turns, and each has at least one slot. The interruption is an exception from the plan's reads of records, so
it covers every planner. A limit on the PGs alone was not enough: at the balancer's limit, a reweight of wide erasure pools
still places 2 million PGs a dozen times.

**Cost.** A plan of over 20 s gets `overloaded` on a member that has another to compute.

**Test.** `test_slow_plan_yields_to_waiting_plan` in `tests/integration/test_principal_isolation.py`.
