# The fill of a failed host ignored its step limit

**Found by.** A model testing the operator's tools.

**Symptom.** After the new host's automatic mark-out, `daemon fill` set the full weight in one step. The host's boot moved
45 copies, with a limit of 7.

**Cause.** The weight of a daemon that is out moves nothing.

**Fix.** `plan_reweight` measures the change as if the daemons with `mark_in_on_boot` were in. Above one step it
plans only for the others, and returns `failed_precondition` once none remains.
Smaller steps would not help, because every PG stays clean between them.

**Failed attempt.** Refusing the whole plan. Another model showed that one failed disk then stopped the fill of its
host's other daemons, and that a new cluster without data was refused. Copies that no daemon loses no longer count.

**Cost.** In a cluster with placed PGs, a large fill before the daemons' first boot needs `--step-percent 100`.

**Test.** The three tests named `Fill...` in `tests/unit/balancer/reweight_plan_test.cc`.
