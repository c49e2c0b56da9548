# The history download gave up epochs that another peer had

**Found by.** A model reading the store.

**Symptom.** In a simulation, one peer kept 303 epochs for its controller and the other 200. A member with a gap got only 200 if
it asked the second one first.

**Cause.** The first answer that started after the gap marked the earlier rows as trimmed.

**Fix.** On such an answer, the member asks each other reachable peer once, and continues with the one that has trimmed the least.
It compares only once for each series and snapshot, because peers that keep trimming would otherwise prevent any progress.

**Cost.** Up to one discarded chunk for each peer and series, and one more.

**Test.** `HistoryBackfill.*` in `tests/simulation/scenarios/catch_up_test.cc`.

An independent model gave either peer of a real member a retention of 20 epochs, and the member got all missed epochs.
