# Python listed epochs twice for a scoped token

**Found by.** A model testing the clients.

**Symptom.** `list_epochs(limit=1050)` returned duplicates, out of order.

**Cause.** It read a number of items for that number of epochs. A hidden epoch has no item, so the read ran into the page that it had.

**Fix.** It counts epochs, and drops the items that it already has.

**Cost.** None.

**Test.** `test_latest_epochs_ascend_although_some_are_hidden` in `tests/integration/security/test_scoped_watches.py`.
