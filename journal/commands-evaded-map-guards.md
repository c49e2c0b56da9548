# Three commands evaded the guards on the map

Found by a model testing the storage guards.

| Symptom | Cause | Fix | Test in `GuardTest` |
| --- | --- | --- | --- |
| `size` 7 on three racks applied, and its `min_size` stopped all I/O | Domains were counted only for a new class or failure domain | Also for a higher `size`, unless the pool has no domain yet | `SizeAboveTheFailureDomainCountNeedsForce` |
| `daemon.mark_out` of up daemons left 1 of 8 up | The up ratio was checked only after a mark-down | Any change that takes it below 30% is refused, and below that, one that withdraws an up daemon | `EveryChangeThatLeavesTooLittleUpNeedsForce` |
| Weights 0.2, 0.04 and 0 drained half the cluster | Each cut was compared with the previous weight | A daemon records the `peak_weight` from which it was lowered. Cuts and the in ratio use it | `SeparateSmallCutsAddUp` |

[The first design](guards.md) rejected the highest weight ever, because ordinary reweights would lower the ratio and a
corrected mistake would count forever. The peak counts only once the daemon is out or drained, each cut limits it to the
largest other weight, and a forced weight clears it. `GradualReweightingIsSafe` cut 18 of 24 daemons to 3% of their weight,
which was this bug; it now stops above a tenth.

**Cost.** A new field, and on the commit path one more index lookup in each reweight below the peak.
