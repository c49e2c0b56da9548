# The fill of a failed host ignored its step limit

**Found by.** A model testing the operator's tools.

**Symptom.** After the new host's automatic mark-out, `daemon fill` set the full weight in one step. The host's boot moved
45 copies, with a limit of 7.

**Cause.** The weight of a daemon that is out moves nothing.

**Fix.** `plan_reweight` measures the change as if the daemons with `mark_in_on_boot` were in, and returns
`failed_precondition` above one step. Smaller steps would not help, because every PG stays clean between them.

**Cost.** A fill before the daemons' first boot is refused too.

**Test.** `FillIsRefusedIfABootWouldExceedTheStepLimit` in `tests/unit/balancer/reweight_plan_test.cc`.
