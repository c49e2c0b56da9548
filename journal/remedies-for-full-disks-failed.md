# Three remedies for full disks failed (S19)

**Found by.** A model testing operations.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A drain that fits failed after its first step | The next step was planned on the [low projection](usage-model-forgot-what-it-knew.md) of peering PGs, and the tool did not retry a refusal | The projection holds, and the tool plans again after a refusal for capacity | `PeeringKeeps...`, `ReportFromAnEarlierTime...` |
| A held conversion never ended | The balancer skipped every PG of a pool in a conversion or a split | It skips only the PGs that a child is still placed like | `BalancesAPoolDuringAConversionOrASplit` |
| `--full-percent 97` left a daemon at 95.2% `full` | The hysteresis applied to the new threshold | A flag that is older than the thresholds has none | `test_higher_full_percent_clears_the_flag_at_once` |

**Cost.** None measured. A conversion of a pool that is 78% full needed `balance run` about every third step, which the flag `autobalance` does by itself.
