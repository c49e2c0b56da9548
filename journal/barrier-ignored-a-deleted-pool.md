# A barrier ignored a deleted pool (S22)

**Found by** a model testing tenants.

**Symptom.** After `pool delete --force --wait` and `client revoke --wait`, a cut-off acting set still acknowledged that client's writes.

**Cause.** The barrier asked only about the pools of the current map, and an empty list counted as peered.

**Fix.** `pool.delete` leaves a record in the system section. The controller keeps the acting sets that each PG had since its last report, and judges them like
those of any unpeered PG. Once all their daemons have reported a later epoch or are declared stopped, its `pool.forget` deletes the record.

| Option | Why not |
| --- | --- |
| Block while any down daemon may lack the deletion | One dead disk would fail `pool delete --wait`, and every later barrier for all pools |
| Find deletions in the history | It is trimmed, and then every pool that was ever deleted would count, or none |
| Keep the record forever | A new leader does not know the acting sets, so the first option's cost would return |

**Cost.** One more command for each deletion. If the leader changes before that command, or a PG had no report, each down daemon that may lack the deletion blocks that pool's
barriers until it returns or is confirmed as stopped. Deletions by the module of 0.6 leave no record.

**Test.** The two tests of deleted pools in `test_store_barrier_scope.py`.
