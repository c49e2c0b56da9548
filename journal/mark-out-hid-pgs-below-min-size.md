# The mark-out hid PGs below `min_size` (S38)

**Found by.** A model testing the operator's tools.

**Symptom.** Two of a pool's three daemons failed and were marked out. `pgs_below_min_size` ended, although each PG had one daemon.

**Cause.** A PG counted only if its placement had a failed daemon, and the mark-out removes that.

**Fix.** It also counts if the placement itself has fewer than `min_size` daemons, unless no disk of the pool may hold data yet.

**Cost.** A pool that is created while too few of its daemons have booted gets the warning too, once one has and daemons report.

**Test.** `test_pgs_stay_below_min_size_when_their_failed_daemons_are_marked_out` in `tests/integration/guards/test_status_reports.py`.
