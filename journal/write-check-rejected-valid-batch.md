# The check of the writes rejected a valid batch

**Found by** a model that tested the check with large batches.

**How it showed.** One batch reweighted 500 daemons to very unequal weights and created 500 erasure pools (24+8). It was
rejected as `sandbox_failure` after 4.4 s, during which the log waited. The same body applied in other runs, and release
0.4 applied it in 0.05 s.

**Cause.** The check placed 8 PGs of every pool that the command wrote, at a cost of pools × daemons. The CPU limit that
ends an endless loop is linear in the writes, so slowness became a fault.

**Fix.** The check places only the first 4 pools of a command, so its cost is linear again. A limit of pools × daemons
would have kept the log waiting for seconds.

**Cost.** The other pools of a batch are indexed and pass every step, but are not placed. A bug in placement that only one
of them triggers is missed, and the canary runs no placement.

**Test.** `test_a_valid_batch_of_many_daemons_and_pools_is_no_fault` in `test_write_check.py`, which failed without the fix.
