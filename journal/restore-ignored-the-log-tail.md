# A restore ignored the end of a survivor's log

**Found by.** A model reading the restore, which then reproduced it.

**Symptom.** All members were killed right after a fence and a revocation were acknowledged. The surviving followers
held both, and the restore kept neither.

**Cause.** Only a survivor's applied state was read. A follower applies an entry after it learns that the entry is
chosen, which can be after the acknowledgement.

**Fix.** The log's remaining entries are applied in memory. Of one history's stores, that with the highest ballot and
index counts, as in an election. A record's absence is a revocation only up to the index that is known to be chosen,
since another leader may have replaced the rest.

**Cost.** A withdrawal whose outcome was unknown may take effect, unless another input shows that its entry
[was replaced](restore-applied-a-replaced-log-tail.md).

**Test.** `tests/integration/test_restore_histories.py`:
`test_acknowledged_command_at_the_end_of_a_survivor_log_is_kept`.
