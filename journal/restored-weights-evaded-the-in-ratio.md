# Lowered weights evaded the 75% minimum

**Found by** a model testing the clients and the example store.

**Symptom.** Three of twelve weights were raised, the other daemons marked out, and the weights restored. No command had
`force`, and 25% of the weight was in.

**Cause.** The ratio was checked only when a daemon went out or was drained.

**Fix.** Any change that takes the ratio below 75% is refused. **Cost:** at that limit, a small cut needs `force`.

**Test.** `GuardTest.CutThatLeavesTooLittleInNeedsForce`.
