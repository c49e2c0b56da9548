# The usage model forgot what it knew (S16, A11, A13, R4)

**Found by.** Models testing operations and checking a recorded history. The manual admitted A11 and A13, and R4 came from a review.

**Symptom.** A second change while the first one's PGs peered, or while a pool was down, filled daemons to 109%. After a restart of the leader's
controller, any move to a down daemon passed: 135%. A new leader counted incomplete copies twice, and refused what fits. A boot under a new
leader stalled all queries for 6 s. In a recorded history, 43 changes exceeded the limit by one PG.

**Cause.** Each analysis derived the sizes from the current reports alone. A PG without one was empty, and a PG without complete daemons was
where it belongs, which lowered the overhead factor of all PGs. Reports from different epochs did the same. What a leader passed on was in memory.

**Fix.** Each model starts from the previous one. A PG keeps its size and its holders until a holder reports others. A daemon's used bytes include
between a least and a greatest amount of copies, and the factor and the other bytes move only as far as needed to lie in that range. The leader
stores the figures with `usage.store` when they change by 1%, and the summary between controllers is gone. A complete model stays complete.

**What failed.**

- The first version took any report of the current primary. A daemon that becomes the primary again still has its report of up to 15 s ago, so a
  PG shrank to an earlier size, and a drain's next step was planned too full. A report must now be from the current interval.
- Weighting the median by the greatest amount let one daemon with foreign data and an incoming copy decide the factor.

**Cost.** By calculation, a cell stores about 2 MB, and a group of 256 PGs writes 1.4 KB again after each change of 1%. Before the finalization
nothing is stored, so a new leader waits up to 6 s for reports, takes a down daemon's capacity from its weight, and counts incomplete copies twice. A pool that
has been down since before the finalization has no known size.

**Test.** In `tests/unit/controller/capacity_test.cc`: `PeeringKeeps...`, `ReportFromAnEarlierTime...`, `NewLeader...` and `BootUnderANewLeader...`.
Also the seeded simulation, and `test_limit_of_a_down_daemon_outlasts_a_restart_of_all_members`.
