# A restore took an empty cluster for revocations

**Found by.** A model testing restores.

**Symptom.** The replacement machines were started before the restore, and their empty cluster took a few commands. The
restore exited 0 without the backup's 200 clients, 12 agents, daemon keys and tokens.

**Cause.** Only restore records distinguished histories, so a second bootstrap counted as the source's own history, and
a record's absence there as its revocation.

**Fix.** The bootstrap writes a random `s/bootstrap_id`, which `tokens.bin` also holds. Files with another id revoke
nothing. Their fences are kept if they are later than the source, because an orchestrator may have relied on them. Two
bootstraps by release 0.4 or earlier have no id, and are told apart by the chain hash of their first result; a
`tokens.bin` then follows the store beside it. A cache has no system records, so it is refused if it has a version that
the source's history must have had and lacks. Ignoring only survivors that are behind the source was not enough: the
empty cluster can have more commands than a backup made by a few imports.

**Cost.** One system record. A `tokens.bin` of a second bootstrap by release 0.4 or earlier whose store is gone
is recognized only by a token that is older than the source, which lacks it. No more is possible: that file has only an index and
the tokens, so it otherwise equals the file that the source's history writes after it has revoked the missing tokens. The restore
then revokes and names them, since an operator can create a token again.

**Test.** `tests/integration/test_restore_histories.py`:
`test_cluster_that_was_started_on_the_replacements_revokes_nothing`.
