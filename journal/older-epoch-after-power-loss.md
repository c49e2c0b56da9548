# A relay offered an older epoch after a power loss

Status: fixed, except where no fix is possible. Admitted by the model that let relays get an epoch
[when it is chosen](commit-latency.md).

## Symptom

A subscriber saw epoch N. All members lost power, and its member started alone. The subscriber restarted without a cache,
and got N - 1, marked stale.

## Cause

Relays got each epoch up to 10 ms before their member synced it.

## Failed attempts

Always publishing after the sync stopped the subscribers of a member with a stalled disk, and was reverted.

Recording only the number of an unsynced epoch forced a choice after the crash: no stale service, or the older epoch. A fixed wait
of 20 ms, checked every 10 ms, delayed subscribers by up to 30 ms when a disk turned slow. Models that tested the fix found both.

## Fix

Each seal is synced at once. The relays wait for that for four times the disk's mean, within 2 to 20 ms, and not at all after a
sync of 20 ms. So a healthy member has every epoch that it published, and still serves it without quorum.

A member that publishes ahead of its store appends the delta to `published.bin`, beside `config.toml`. One thread writes and
another syncs, so that a crash of the process loses none behind a slow sync. At its start, the member applies the deltas whose
hashes follow from its stored epoch, and gives its relays the result until the store has reached it. Neither votes nor REST reads
use that state. A read barrier that ends below it exposes another history, and drops it. The stored history lacks those epochs,
so relays [read them from memory](recovered-epoch-hid-the-history.md).

An installed snapshot and a quarantined epoch have no delta, so only their number is recorded. After losing one of them, or with
a damaged delta, the relays refuse subscribers without a map until quorum, for at most 10 s. They then serve the older epoch.

## Cost

The sync is in each epoch's delivery again, and no longer shares that of the next command. The first slow sync after a fast
one delays the member's subscribers by the wait above. A sync that exceeds it leaves the epoch unprotected against a power loss
until either disk has synced it.

## What cannot be fixed

In each row, the member's disks and the request of a subscriber without state are equal in both runs. Stale service without
quorum requires the answer N - 1 in the first, so the second gets it too.

| First run | Second run | Preventing the second would make |
| --- | --- | --- |
| A member is cut off at N - 1, and no epoch follows | The majority delivers N to the subscriber, which restarts and reaches only that member | Each epoch wait for all members |
| A member loses power at N - 1 | All its disks stall, it delivers N, and loses power | One slow disk stop subscribers |

The same holds for any wait. A sync that will finish in a moment and one that stalls look equal until that moment. A member that
waits delays its subscribers in the second case, and one that does not can lose the epoch in the first. So no design has both no
delay and no older epoch.

Only the subscriber's own state can order its two runs: a `cache_directory`. Without one, it can wait until its map is not stale.

## Test

`APowerLossKeepsTheEpochOfEachMembersRelays` and `ADiskThatTurnsSlowCostsNoCrossing` in
`tests/simulation/scenarios/commit_test.cc`, where `ADiskThatTurnsSlowDelaysNoEpoch` is an expected failure. In
`tests/integration/test_power_loss.py`, `test_relay_offers_no_older_epoch_after_a_power_loss` passes with a stalled data disk.
Both rows have an expected failure there. `test_member_that_lost_a_published_epoch_serves_it_without_quorum` damages the file.
