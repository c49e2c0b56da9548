# One pool stalled the capacity guard, and one dry run exhausted its memory (S18)

**Found by.** A model testing the core.

**Symptom.** After an 8+3 pool by site was created in three sites, no unforced reweight succeeded for over 325 s. A dry run took 150 MiB for each large pool that it named.

**Cause.** A PG that cannot be filled generated every draw, in 0.5 to 1 ms, and had no cutoff, so each change placed its whole pool again. The guard placed
pools without data, and a judgement outlived its request.

**Fix.** Placement stops once the rule forbids every remaining daemon, with the same result. Such a PG keeps a cutoff until a daemon appears in another
location. The guard places only pools with data, at most 2,097,152 PGs of them, and stops when its request expires. The reweight and `/v1/usage` now
take 1 s together, and the controller's peak for the dry run is 25 MiB.

**Cost.** A PG whose round of draws selects nothing also scans for a permitted daemon.

**Test.** `PlacesNoPoolWithoutDataAndNoMorePgsThanTheLimit`, `CancelledJudgementLeavesTheNextOneRight` and `PlacesFewPgsOfAPoolWithTooFewSitesAfterAReweight`.
