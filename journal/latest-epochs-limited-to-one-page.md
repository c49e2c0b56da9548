# A list of the latest epochs ended at 1,000

**Found by.** A model testing commands and reads.

**Symptom.** `epoch list --limit 1100` returned 1,000 of 1,200 retained epochs.

**Cause.** Without `since`, the first page has the latest epochs, and its cursor leads to future ones.

**Fix.** `list_epochs` prepends earlier pages, back to the oldest retained epoch.

**Cost.** None.

**Test.** `test_list_of_the_latest_epochs_may_exceed_one_page` in `tests/integration/test_record_history.py`.
