# The largest daemons could be drained together in small steps

Found by a model verifying the map guards.

**Symptom.** Six daemons with 80% of the weight were halved five times without `force`, despite the 75% rule.

**Cause.** So that the correction of a mistyped weight is no drain, each cut limited the daemon's peak weight to the
largest current weight of the others. When those shrank too, the peaks fell with them.

**Fix.** The limit never lowers a recorded peak, and includes the peak of the largest other daemon.

**Cost.** A daemon that is larger than every other at its first cut still counts only with that limit, since the cut
cannot be told from a correction.

**Test.** `GuardTest.CutsOfTheLargestDaemonsAddUpWhileTheyShrinkTogether`.

A model that did not write the change saw it fail without either half of the fix.
