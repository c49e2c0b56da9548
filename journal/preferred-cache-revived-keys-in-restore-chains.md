# `--prefer-cache` revived withdrawn keys after several restores

Found by a model testing [the fix for the source's withdrawals](restore-revived-a-key-after-a-preferred-cache.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| An agent's key that the cache's history had replaced returned, if the source had later changed only the rack. That fix had caused this | Any newer version counted as a newer key | The source's key wins only if the source had the cache's key |
| A client returned whose revocation the source had from an earlier restore's cache | The audit trail lacks such commands, but counted as complete | It counts as incomplete |
| An agent's replaced key returned if a later store of the source was given too | That store's change superseded the source's withdrawal, and was then skipped as outdated | A change that supersedes a withdrawal is never outdated |

**Tests.** `tests/integration/test_restore_chains.py`, which that model wrote as expected failures. No further model has tested these fixes.
