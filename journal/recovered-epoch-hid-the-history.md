# An epoch from `published.bin` hid the history

**Found by.** A model testing the [recovery of published epochs](older-epoch-after-power-loss.md), which had caused it.

**Symptom.** A member lost power while its data disk stalled, and restarted without quorum. It served the lost epoch, but every
past map was `unavailable`. During a canary's hold, its subscribers got no map at all.

**Cause.** The relays had the recovered epoch, and the history ended at the stored one. A rewind from the newest map needs the
epochs between them, and so does the canary's search for the last good epoch.

**Fix.** The recovery builds the history's rows for those epochs. Relays read them from memory until the store has them.

**Cost.** Their memory, until the member has caught up.

**Test.** `test_history_includes_the_epochs_from_the_published_file` in `tests/integration/test_power_loss.py`.
