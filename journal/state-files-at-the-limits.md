# S33, S38 and S48: `export`, `diff` and `apply` in less common states

**Found by** models testing the limits and the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `diff` missed a pool's new `sites` | An item omits an unset field, and an omitted field is not managed | `export` writes the unset values |
| No rack of a cell got a site | A batch of 1,000 `rack.move` exceeds one request's work | `apply` divides a batch after `limit_exceeded` |
| An export during a pool's cleanup could not be applied | It copied the name `#ID` | Records of deleted pools are omitted |
| An export after `host.move` could not be applied | The agent's stored rack is stale | It gets the rack of its host's daemons |
| Pools could not exchange names, and old daemons were marked out before the new ones existed | Commands followed the file's order | Renames are sorted, and reductions of capacity come last |
| `daemon mark-out --site` was refused above 1,000 daemons | One request | Several batches, as for `confirm-stopped` |

**Cost.** The guards judge such batches one after the other, so a refusal can leave the earlier ones applied, which the error says.
A drain still takes at most 1,000 daemons, because its plan is one request.

**Test.** In `test_desired_state.py`, `test_drift_of_a_field_that_was_unset_...`, and those from `test_pools_exchange_their_names` on.
