# A survivor joined a restore that lacked its pending entry (S5)

**Found by.** A model testing restores.

**Symptom.** A member had accepted an acknowledged fence, and crashed before it learned that the fence was chosen. The restore ran on
another member with the same epoch. The first one joined, set its store aside, and the restore was `complete` without the fence.

**Cause.** The rule by which a member joins compared only its installed epoch with the source's.

**Fix.** The ancestry has the source's last chosen command, the chain hashes of the entries that the restore applied, and its last log
position. A member joins only if the restore has its installed and pending results. A pending one is also covered if the source's log is the
greater, as in an election: the entry was then replaced, or the operator has seen it and discarded it.

The controller's results do not count unless they have made an epoch. Otherwise any survivor of a busy cluster could be ahead by a
command that the controller repeats by itself. That was reasoned, not measured.

**Cost.** A survivor that is ahead by a user's result, even a rejection or a `backup.record`, needs a restore on it or with its directory.

**Test.** `test_pending_entries.py`: `test_survivor_with_a_pending_entry_joins_no_restore_that_lacks_it`. Its first version killed
three of five members, after which the leader refused the command at once; it now pauses two. The simulation applies the production rule
to every survivor, and finds the planted bugs `survivor_joins_despite_its_pending_entry` and `survivor_of_an_earlier_ballot_stays_ahead`.
