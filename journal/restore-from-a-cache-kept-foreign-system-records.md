# A restore from a cache kept the results of discarded commands, and lost owners (S7)

**Found by.** A model testing restores.

**Symptom.** A revocation got 200 during an unfinished restore. The second restore, from a cache, lacked it, was `complete`, and answered
its retry with `applied`. After a restore from a cache, any orchestrator could also lift the fence of another's revoked client.

**Cause.** A cache has no history and no system records. The restore took both from any store, as if that store were the cache's state.

**Fix.** The restore compares the two ancestries to find the last common epoch. Later results lose their request ids, also in the archive,
and stay in the audit trail. Later import checkpoints are deleted, since a repeated import skipped their lines. Users' changes during an
unfinished restore are listed, and count as discarded. The owner of an absent client's fences comes from the newest fence, which names it.

Truncating the history instead would have erased the audit trail of commands that did run. `@unknown` as the owner would have locked the
rightful orchestrator out.

**Cost.** Where the common epoch is uncertain, a request id is released although its command is kept, so its retry runs again, like that of
every command after the base. A cache does not show an owner that took over an absent client and added no fence.

**Test.** `test_source_selection.py`: `test_restore_from_a_cache_executes_the_retry_of_a_discarded_command` and
`test_fence_from_a_cache_stays_protected_from_other_orchestrators`. Three planted bugs in the simulation.
