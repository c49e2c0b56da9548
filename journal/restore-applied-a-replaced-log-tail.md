# A restore applied log entries that a later ballot had replaced

**Found by.** A model testing restores.

**Symptom.** A leader and one follower accepted an assignment and a token rotation, and failed. The other three members
cancelled both requests, and later lost their disks. After a restore with the two old stores, both cancelled commands
were in effect, although the backup, the cache or a `tokens.bin` showed the later state. With `--from-survivor`, the
restore refused a valid cache as "of another bootstrap", or ignored it and lost its acknowledged fence.

**Cause.** A restore [applies the unapplied entries](restore-ignored-the-log-tail.md) of each store. It then compared
their command indexes and epochs with those of the chosen history, which had used the same numbers for other commands.

**Fix.** The restore keeps the state after each unapplied entry. It ends a log before the first entry that another input
of the same history contradicts, reads the stores again, and names the store in a warning.

| Input | It contradicts an entry if |
| --- | --- |
| The backup, or another store | Its chosen log has another ballot at that index, or ends before it with a higher ballot |
| A cache that has reached the entry's epoch | It has an old version of a record that the state after the entry lacks, or has other records in the same sealed epoch |
| A `tokens.bin` that has reached the entry's first command | It has an old token that the state after the entry lacks, or its index is within the entry |

Earlier entries stay, because they may have been acknowledged. The restore records the hash of the omitted entry among its
inputs, so a later restore omits it from an archived store without the first evidence.

**Rejected.** Dropping the whole tail once an input is ahead of the store's chosen state. A `tokens.bin` has no fences and
a cache has no tokens, so that would lose acknowledged withdrawals. Keeping the fences and revocations of a replaced entry
would put cancelled commands into effect.

**Cost.** A restore that finds such an entry reads the surviving stores twice. The record of a restore's inputs has the
optional field `omitted_entries`. An entry that no input contradicts still takes effect, also if it was cancelled: a cache
shows nothing of an entry that only changes tokens, and neither file disproves a creation.

**Open.** Without any later input, no fix exists: the survivor's files are the same whether the others chose the entry or replaced it,
and omitting it would lose an acknowledged command. `test_cancelled_entry_has_no_effect_without_a_later_input` is the expected failure.

Evidence also counts only in the first restore that reads a store: see [the copy of a replaced entry](survivor-copy-keeps-a-replaced-entry.md).
Files of [another bootstrap](other-bootstrap-dropped-a-log-tail.md) are no evidence.

**Test.** `tests/integration/test_restore_log_tails.py`.
