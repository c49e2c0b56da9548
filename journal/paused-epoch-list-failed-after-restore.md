# The status page's Pause showed an error after a restore

**Found by.** A model testing restores.

**Symptom.** The list of epochs said "no longer retained" while the history had under five epochs.

**Cause.** The page requested the five epochs up to the selected one.

**Fix.** It starts no earlier than the `oldest_epoch` of its previous answer.

**Cost.** None.

**Test.** `test_paused_list_starts_at_the_first_epoch_of_a_restore` in `tests/integration/test_status_page.py`.
