# A copy in survivors/ keeps a replaced log entry

**Found by.** A model reviewing the changes to restores.

**Symptom.** The restoring member's store had an entry that a later ballot had replaced. A restore of an older backup was discarded
by deleting `data/`. The next restore used a backup with the later ballot, and the replaced batch still took effect.

**Cause.** The first restore [copies its own store](restore-did-not-copy-its-own-store.md) to `survivors/` with the tail applied. The copy
has no state for each entry, so the search for [replaced entries](restore-applied-a-replaced-log-tail.md) skips it. If `data/` is kept,
the first restore's store has the entry's effect too.

**Open.** A fix needs the chosen state and each entry's position and writes in the copy, which changes its format. None was attempted.
Until then, evidence counts only in the first restore that reads a store.

**Test.** `test_replaced_entry_has_no_effect_after_a_discarded_restore` in `tests/integration/test_restore_log_tails.py` is the expected failure.
