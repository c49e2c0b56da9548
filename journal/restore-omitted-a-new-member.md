# A restore omitted the member that had replaced another

**Found by** a model testing restores.

**Symptom.** Member 1 was down while member 3 was replaced by 4, and then every store was lost. A restore of an older backup
on member 1 printed the members 1 and 2, although its `config.toml` listed member 4.

**Cause.** Each `revocations.bin` shows a removal, but only a store or a cache showed an addition.

**Fix.** After a missed removal, the restore adds the higher ids of `config.toml`, if that lists no removed member. `join`
lists a member before its addition, so a list that still has the removed one proves nothing.
It also adds the member of each `--member-dir` without a store whose `tokens.bin` is of the source's bootstrap, because only
an added member has that file. Its `config.toml` gives the id and the address. Like a cache, it does not show whether that
member was still a learner.

**Test.** `test_member_that_missed_a_replacement_adds_the_successor_without_a_store` in
`tests/integration/test_restore_later_evidence.py`.
An independent model read the use of `--member-dir` and ran that test, and found no fault.
