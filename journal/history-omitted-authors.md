# `history` omitted authors, deletions and its staleness

**Found by.** A model testing commands and reads.

**Symptom.** It attributed the changes of all commands of an epoch to the last one. It ended at the latest creation with
`complete`, which hid who had lifted a fence. It denied that `pool.delete` had deleted an attribute. It answered from
stale data without a warning.

**Cause.** It followed only each item's `version`, read past epochs with the current names of pools, and dropped
`stale`.

**Fix.** A row lists every command of its epoch that may have written the record, and has no `principal` if theirs
differ. After a creation, the search continues through the last `--lookback` epochs, and says where it ended. It matches
a pool's name in the epoch as well as its current one. The first read decides `stale`, and the later ones require its
epoch. A record that was created and deleted within one epoch is in no epoch, so only `audit` shows it.

**Cost.** At least one more read for each row, and a filtered scan of `--lookback` epochs after a creation.

**Test.** `tests/integration/test_record_history.py` and `test_stale_reads.py`.
