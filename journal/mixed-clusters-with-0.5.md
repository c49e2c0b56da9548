# What mixed clusters of 0.5 and 0.6 still got wrong

A model testing upgrades read each change since release 0.5 for two things: a check of 0.5 that was deleted although its
replacement starts only at the finalization, and a way for 0.5 to outlive the finalization. It then tried each on the real programs.

## Found

| Trigger | Effect | Rule |
| --- | --- | --- |
| After the finalization, an empty member starts 0.5 while the log still begins at index 1 | It needed no snapshot, so it saw no format that it refuses. It voted, took the leadership and committed `daemon.remove` | Members with a generation disconnect a peer without the capabilities of 0.6 |
| Before it, an empty member downloads from one that missed a restore by 0.5, and continues from a restored one | It kept rows of both logs, voted, and its replica restarted on each read of the audit trail | An empty store takes the rows of one `restored_pool_id`, in the row that 0.5 uses |
| Before it, a revocation is retried at an upgraded member without quorum | 200, although only one `tokens.bin` of three had it | Only the answer to a submission acknowledges a revocation |

For the last, 0.5 stored and spread the index that a majority had recorded. Restoring that costs three protocol fields and a
synced row, for the time until a finalization. The retry now gets `timeout` even if the first attempt was acknowledged.

Not restored: 0.5 also replaced a *complete* copy of the abandoned log by itself. Such a member cannot finish its recovery,
because the restored members' messages conflict with its log, so it loses nothing. The operator must empty it.

## Wrong guesses

- That a JSON escape hides a trait from the search in `src/compat/`. Every character of its patterns is a lowercase letter, a dot
  or an underscore, whose escapes it covers. The module of 0.6 declares traits from the parsed commands of a batch.
- That `clustermapctl import` of 0.5 sends `import_number` during a pending upgrade. It does so only if the module refuses checkpoints.
- That the tool of 0.5 fails on the records of 0.6. Its lists, epochs, histories and an `undo` of `daemon.remove` ran without an error.
- That 0.5 cannot restore a backup which 0.6 has served over REST before the finalization.

## Not tried

Power loss during the finalization, the rollback of an agent's state directory, fleets above ten daemons, and a member that
missed a restore by release 0.1, which sets no `restored_pool_id`.
