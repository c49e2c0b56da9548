# A restore took every lower epoch for an ancestor (S6)

**Found by.** A model testing restores.

**Symptom.** After a rollback had forked a generation, the restore took the longer branch without a question, and was `complete` without
the fence that a daemon on the shorter branch had confirmed.

**Cause.** Inputs were compared by hash only at equal epochs. Answers and surviving members below the source's epoch were not compared at all.

**Fix.** Each comparison now uses the best evidence that exists.

| Comparison | Evidence |
| --- | --- |
| Two inputs | The later one's retained epoch hash and chain hash at the other's state. A mismatch needs `--source` and `--ignore-newer-inputs` |
| An answer or a survivor, and the source | Four bytes of each of the source's last 2,048 epoch hashes, in the ancestry |
| A daemon that has only its mark | The hash that marks have since 0.7 |
| A subscriber that does not answer | Its claim in a store's ledger, which makes the restore incomplete |
| An answer within 2,048 epochs whose hash the source lacks | None, so the restore is incomplete. A cache has only the hashes since its snapshot |

| Option | Why not |
| --- | --- |
| Keep all retained hashes | 2.5 million. Members exchange the ancestry, and every subscriber receives it |
| Call every answer without a listed hash unverified | One host that was off for a week would make each restore incomplete |
| Infer descent from record versions | Release 0.5 did, and each inference had a counterexample |

**What remains.** All need a rollback that no claim has recorded in an input. A fork is missed if the daemons of the shorter branch have
marks of 0.6 and no map, are over 2,048 epochs behind and still up in the source, or are displaced from the table of answers by eight
higher positions. A store that precedes a cache's snapshot is taken for its ancestor, because the cache has nothing to compare. In
10,000 chains, with a fork before a fifth of the losses, 2 restrictions were lost the first way, and 16 inputs were discarded the last way.

The displacement was [fixed later](answers-displaced-the-shorter-branch.md).

**Cost.** At most 16 KiB in the topology section after a restore. A restore reads each backup once more. The source of an answer without a map
is found by its epoch, as that of a mark was.

**Test.** `tests/integration/restore/test_forks.py`, and the planted bugs `every_lower_epoch_is_an_ancestor`,
`inputs_are_compared_only_at_equal_epochs` and `unverified_answer_leaves_a_restore_complete`.
