# The successor of a killed client had no map in an outage (S44)

**Found by** a model testing the clients.

**Symptom.** (a) It refused its own running agent. (b) Of two containers with equal cache paths and one `/dev/shm`, one lost its proof.

**Cause.** (a) "Confirmed since its start" was read from the store's confirmation time, which an agent retracts when it loses its relay.
(b) The mark's copy was named after the path alone.

**Fix.** (a) The store's header has the flag `was_confirmed`, which is never retracted. It applies only to the [agent that the mark names](deferred-mark-trusted-another-agent.md).
(b) A process writes only a copy with its cache's id, or one that it has created. If the plain name is taken, it appends the id. The plain name stays the first
choice, so that 0.6 finds it. Names from the device and inode were rejected: the first changes when a volume is attached again, and the second is equal on new volumes.

**Cost.** An agent of 0.6 does not set the flag. A higher epoch in the copy with the plain name still counts as a lower bound for a cache that has no copy, since it
may be that cache's own from before a reverted disk. A container that exited cleanly at an earlier epoch than its neighbour therefore waits for a confirmation.

**Test.** `test_deferred_marks.py` and `CachesThatAreMountedAtOnePathKeepTheirCopies`.
