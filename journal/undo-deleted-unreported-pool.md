# `undo` deleted a pool that nobody had reported empty

**Found by** a model testing commands, with daemons that send no status reports.

**Cause.** The check of the pool's size returned at once if there were no reports, so the absence of evidence counted as an
empty pool. Inactive and unplaced PGs counted as empty too, and the check ran before the confirmation prompt.

**Fix.** Without `--force`, every PG must be reported active and empty, unless no daemon has ever booted. The check runs after
the prompt.

**Cost.** A storage system without status reports needs `--force` to undo `pool.create`.

**Test.** `test_undo_exactness.py::test_pool_without_status_reports_is_kept`.
