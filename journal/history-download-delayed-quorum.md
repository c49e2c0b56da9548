# A restarted majority waited for its lagging member's history

Status: current. Found by a model testing consensus.

## Symptom

One member was down during 2,400 large batches. A majority that included it applied its first command 57 s after the
restart, at 1 Gbit/s and with a map of under 1 MB.

## Cause

A snapshot sent every missing history row, up to 6 GiB, before the state, and a member votes only after it has the state.

## Fix

After 2 s, a voter with an intact disk lets the sender skip to the rows that the state needs. The store records the gap,
and `HistoryBackfill` fills it. The same case now takes 2.8 s. The [manual](../docs/storage.md#catching-up) lists what such
a member refuses. The reasons:

- Only the leader looks up request ids, so a member that lacks some may vote and execute. As the leader it admits nothing
  and transfers leadership. Barring it from elections would have failed if it has the only complete log or link.
- A gap must never look like trimmed rows, or its holder's successors would apply retries again. So a sender marks it,
  and refuses receivers that cannot defer. Release 0.4.0 would misread a gap on its own disk, so such a store has a format
  version that it refuses, and before the finalization only a [sender without quorum](pending-upgrade-delayed-quorum.md)
  makes a gap.
- Some member of every majority must have each result. A majority has applied all but the unresolved commands, but a
  member that had only accepted one drops it with its log. Every snapshot therefore includes twice
  `max_unresolved_commands` results. Members with different gaps complete each other.
- A trimmed request id can be used again, so an old block must not overwrite the index row of a newer one.

The first version requested chunks without pause. At 300 kB/s, each Prepare waited behind one for longer than the election
timeout, and 40 elections failed in a minute. A slow chunk is now followed by a pause.

Related: a receiver that changed from an advanced sender to a lagging one could install a range that began after its end.
It now starts again.

A model that followed two leads reproduced both:

- The required results were limited only in number, so those of large batches delayed the vote. Unresolved commands are also
  limited in bytes, and the same argument therefore needs only the results of six times `max_unresolved_bytes` of commands.
  `SnapshotRequiresOnlyTheResultsOfTheLatestCommandBytes` tests it.
- A leader without request ids transferred leadership to the first complete peer, even if its disk was stalled. It now takes the
  one with the most advanced disk. `IncompleteLeader.TransfersToAMemberWhoseDiskWorks` tests it.

## Cost

Nothing on the commit path. `SeriesRange` has a new field. Until its download ends, the member does not lead, trim or
serve old history.

## Tests

`test_restarted_majority_writes_before_its_lagging_member_has_the_history` in `tests/integration/test_snapshot_transfer.py`,
`tests/unit/store/deferred_history_test.cc`, and `CatchUp.LeaderWithoutOldRequestIdsAppliesNoRetry`. Two thirds of the
random simulation's seeds defer history at once. `tests/simulation/scenarios/slow_link_test.cc` is an expected failure for a link
that needs over 30 s for the required results.

A model that did not write the change reviewed that setting. It narrows the simulation, because the seeds with a short
`recovery_timeout` no longer use the default `history_deferral_delay`. It hid no failure: seeds 1 to 2,000 also passed
with the defaults of that delay and of `max_unpublished_writes`.
