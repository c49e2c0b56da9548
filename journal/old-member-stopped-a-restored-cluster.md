# A member that missed a restore stopped the restored cluster

**Found by.** A model testing restores.

**Symptom.** An earlier restore had run with a clock that was 2 h ahead. A member missed the next restore, and booted with its
longer log. The four healthy members showed `data_lost` until another restore. If it booted before the restored member, no
quorum formed. More elections than seconds since the earlier restore had the same effect with correct clocks.

**Causes.** A member compared a sender's commit position only if it was not above its own, and otherwise merged the sender's marks
and promise. That was harmless only while the new history had the higher ones, but a restore derived both from its clock alone.

**Fix.**

- A restore starts above the last ballot of its source and of each surviving store, plus one round for each second since. If the
  first epoch is ahead of the clock, as with `--min-epoch` or a cache, it starts above that time too. The incarnations derive from
  the same time.
- A member of a restored history treats a chosen entry below that history's first ballot as a conflict, at any index.
- Its messages carry the hash of the restore's first entry, and another such hash is a conflict. This protects a running cluster
  even if its restore saw no trace of the earlier one.

Members of one history have the same first entry, so the marks expose a rolled-back disk as before.

**Cost.** 10 bytes in each Paxos message of a restored cluster, until its checkpoint drops the first of 256 ballots.

**Limits.** A restore without any file, cache or epoch of a history with a later clock already reuses epochs. It also has the lower
ballot, so empty members that reach the old member first adopt its history. The same holds for a running cluster if that member sends
no hash, because it runs 0.4 or has dropped that ballot.

**Tests.** `tests/unit/paxos/restored_history_test.cc`, and `test_restore_supersedes_a_history_whose_ballots_are_ahead_of_the_clock` in
`tests/integration/test_missed_restore.py`.
