# A relay offered an older epoch after a power loss

Status: fixed, except on a slow disk and where no fix is possible. Admitted by the model that let relays get an epoch
[when it is chosen](commit-latency.md).

## Symptom

A subscriber saw epoch N. All members lost power, and its member started alone. The subscriber restarted without a cache,
and got N - 1, marked stale.

## Cause

Relays got each epoch up to 10 ms before their member synced it.

## Failed attempt

Always publishing after the sync stopped the subscribers of a member with a stalled disk, and was reverted.

## Fix

Each seal is synced at once, and the relays wait for that, unless this seal or the last one has taken 20 ms. So a healthy
member has every epoch that it published, and still serves it without quorum.

A member that publishes ahead of a slow store has a thread write that epoch to `published.bin`, beside `config.toml`. If its
store lacks the epoch after a restart, its relays refuse subscribers without a map until it has caught up, for at most 10 s.
That covers the restart of a majority, and lets other members serve them first.

The refusal first had no limit. A model that tested it showed that such a member then served no new subscriber during a whole
outage, although the brief promises stale service. So the older epoch is served after 10 s, marked stale. Writing the deltas to
the second disk could keep both promises; that was not attempted.

## Cost

The sync is in each epoch's delivery again, and no longer shares that of the next command. The first slow sync after a fast
one delays the member's subscribers by up to 30 ms.

## What cannot be fixed

In each row, the member's disks and the request of a subscriber without state are equal in both runs. Stale service without
quorum requires the answer N - 1 in the first, so the second gets it too.

| First run | Second run | Preventing the second would make |
| --- | --- | --- |
| A member is cut off at N - 1, and no epoch follows | The majority delivers N to the subscriber, which restarts and reaches only that member | Each epoch wait for all members |
| A member loses power at N - 1 | All its disks stall, it delivers N, and loses power | One slow disk stop subscribers |

Only the subscriber's own state can order its two runs: a `cache_directory`. Without one, it can wait until its map is not stale.

## Test

`APowerLossKeepsTheEpochOfEachMembersRelays` and `ADiskThatIsKnownToBeSlowCostsNoCrossing` in
`tests/simulation/scenarios/commit_test.cc`. `test_relay_offers_no_older_epoch_after_a_power_loss` passes with a stalled data
disk, and is an expected failure for the second row. `test_member_that_lost_a_published_epoch_serves_it_without_quorum` fails
without stale service, and is an expected failure for the older epoch.
