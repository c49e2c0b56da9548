# Permits in place of reservations (R1, K83, K82)

This replaces the concurrency design of [capacity-guard.md](capacity-guard.md).

**Found by.** R1 by a model reviewing the code, and then shown on real processes by models testing operations. K82 and K83 were known issues.

**Symptom.** Unforced commands took a daemon to 101 to 104% after a reserved change that was never applied, a forced write to a reserved
record, or a change of leader. Beside a nearly full daemon, each change of a busy record needed a judgement of 5 to 7 ms.

**Cause.** The guard judged one future map: the committed one plus its reservations. The log applies any subset of them in any order, and
placement is not additive. Nothing at apply tied a verdict to the reservations that it had counted on.

**Fix.** The module keeps `map::CapacityState`, and verifies one of two permits.

- An exclusive permit is an exact judgement on the committed map, and is valid until the next move. Only this path refuses.
- A shared permit is valid within a generation. `CapacityBound` charges each PG to every daemon that it has with any permitted weights and
  overrides. Any move without a shared permit starts a new generation in the same apply. Only the guard whose exclusive permit was applied last
  may issue shared ones, so a new leader needs no handover and no command of its own.
- A shared permit leaves the bound when the log has a move with a timestamp after its deadline. The module compares the same two numbers, so no
  timer of the controller affects safety. The waits of a turn only keep permits from becoming stale.

| Option | Why not |
| --- | --- |
| Only exclusive permits | One change for each commit, and a cell's load has 330 a second |
| Enumerate the subsets of the pending changes for each PG | Exact for all pools, but each weight scans all PGs: 7 ms in a cell |
| Weight ranges for erasure pools too | In an experiment, a daemon exceeded that bound by 7 of 100 PGs. A sound one needs an interval analysis of all shards' draws. Their weights take turns instead, as do those of version 1 |
| Ranges and budgets in the module | The module would need the sizes of PGs, and each report could cause a write |
| The existing `kPlacementIndex` for exclusive permits | Acting sets raise it, so a wave of peering would starve them |
| A new generation at every forced command | The simulator forces 10 moves a second, which by estimate would repeat 3% of all commands. So a generation outlasts changes of inactive daemons, and the mark-out of one that it has marked in |
| The controller's mark-outs as single commands with one permit | The module may reject any of them, which leaves a subset that was not judged. They are one atomic batch |
| Refuse a change that conflicts with a pending permit | That permit may never be used. The later change gets an exclusive permit, and the earlier one is judged again |

Each daemon's range starts at 12.5% above and below its weight. The lower slack is halved as the fullest daemon nears the limit, and a daemon
whose own bound is too high loses its upper slack. The candidates are exact for replicated pools of version 2, overrides and pins included.

**Two further holes.** The hash of the judged fields omitted overrides, so a command of a batch that changed nothing in the dry run was
applied unjudged. It now covers the net change of every record. And the query had whole records whose placement the command did not change,
so a stale copy could hide a newer weight.

**Measured** in CPU time, on a loaded machine, by driving `CapacityBound` alone with a cell's map and 9,000 of the simulator's reweights and overrides:

| Fullest disk | First build | Request p50 | p90 | p99 | Exclusive permits | Each new model |
| --- | --- | --- | --- | --- | --- | --- |
| 70% | 547 ms | 0.005 ms | 0.014 ms | 0.027 ms | 0 | 7 ms |
| 88% | 539 ms | 0.007 ms | 2.0 ms | 3.5 ms | 10, of 48 ms each | 6 ms |

The seeded simulation fails on fc0aa6b6 in all four of its scenarios: two overfill a daemon, and two refuse a change that fits.

**Cost.** Every move writes 112 more bytes to the system section. The leader's controller has a third table of the PGs, of 44 bytes each.
With an erasure or version 1 pool, concurrent changes of weights are no longer judged in groups. Until the finalization all changes take turns.
A permitted command no longer waits for a read barrier, but a refused one is judged twice.

**Test.** `tests/unit/guards/capacity_simulation_test.cc`, `CapacityPermitTest`, `SharedPermitTest`, `BusyRecordTest`, `WeightRangesTest` and
`test_delayed_permit_cannot_fill_a_daemon_beside_a_later_one`.
