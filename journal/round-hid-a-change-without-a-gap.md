# A round hid a change without `has_gap` (A23)

**Found by** a model that checked the promises of 0.6.

**Symptom.** On a filtered host, a flag that was set and unset within one round appeared in no update, and `has_gap` was false.

**Cause.** Any delta that starts at the previous map counted as gapless, even one of several epochs. The agent also dropped the writes of a range that changed nothing,
which only the test with real processes showed.

**Fix.** The agent keeps those writes, and `clustermap_visit_changes` reports a gap for one. For `on_epoch`, such a delta has a gap if it writes a record of the client's sections. A gap for every round was rejected: most rounds have only other clients' changes.
An exact answer would need the relay to count each key's writes, and a new field in the protocol.

**Cost.** Some gaps hide nothing, as when a round has one pool's change and other clients' grants. An agent of 0.6 still hides a round whose writes are all reverted. Daemons are never on filtered hosts.

**Test.** `RoundHasAGapOnlyIfItMayHideAChange` and `test_on_epoch_shows_each_reverted_change_or_a_gap`.
