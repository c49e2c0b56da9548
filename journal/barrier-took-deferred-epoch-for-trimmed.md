# A barrier took a deferred epoch for a trimmed one

Status: current. Found by a model testing catch-up.

## Symptom

A member that showed `history_incomplete` answered a barrier for a retained epoch with 410 `epoch_trimmed`, which is not
retryable, while its peers answered 200. It also shortened the list of the latest epochs.

## Cause

Both routes learned the oldest epoch by requesting one beyond the newest. That request needs no missing row, so the store
reported the first epoch after its gap.

## Fix

They request the epoch that they need, and get 503 `recovering` if it is deferred. The limit is 0, so no delta is read, and a
quarantined epoch does not count as trimmed.

## Cost

Nothing on the commit path. Until its download ends, such a member refuses a list that reaches into its gap.

## Tests

`test_restarted_majority_writes_before_its_lagging_member_has_the_history` in `tests/integration/test_snapshot_transfer.py`.

A model that did not write the change saw it fail without the barrier's fix, and without that of the list.
