# A test of rollbacks, and of two election scenarios

A model testing disks read the code of claims, copies and the listening, and then tried it on the real programs.

## Found

| Trigger | Effect | Rule | Outcome |
| --- | --- | --- | --- |
| The leader can only send, and has a tentative entry | Its wait for reports ends just before its step-down. It renews its ballot, and phase 1 starts a new timeout. In 40 of 200 seeds, writes resumed after 820 to 860 ms instead of 360 to 460 ms. Release 0.5 fails the same way | A leader steps down one election timeout after a majority last answered | The candidate of a renewal inherits the reply times. 200 of 200 seeds pass |
| A daemon with the library of 0.5 holds the lost epochs | No claim, and the members continued | A subscriber that holds a lost epoch stops the members | Its hello counts if the map records the boot of that process |
| An agent of 0.5 holds them | The same, also for daemons with a newer library behind it | The same | [Its hello counts on a member that may hide a rollback](claims-without-a-generation.md) |
| A query during `data_lost` | The gateway answered from the rolled-back map | A member that knows that it has lost an epoch serves no older one | Queries get 503 `recovering` |

`ElectionSucceedsWhenEveryFsyncTakes500Milliseconds` fails on 7 of 200 seeds in release 0.5 too, and the product is right. It counts
candidates. In the two seeds that were traced, members 2 and 3 become candidates within 0.1 ms, and the higher ballot of that one round wins.
Members start 25 ms apart, but their last heartbeats can be 50 ms apart. A second scenario counts rounds, with 200 seeds.

## Tried without a find

Each ran once. A rollback was exposed by a daemon whose agent had an old cache or none, through a rack relay and a standalone relay
of which none, one or both had restarted, by a daemon of 0.5 that had run through the upgrade, after a hold, and by an agent that
was paused until its epoch had been reused. A restore from the claimant's cache ended the stop. No member recorded a claim during an
upgrade under load with eight restarts of a lagging bare majority, in a hold, after a restore that discarded epochs, or with the
subscribers of an earlier cluster with the same id and keys. A rebooted bare majority had a quorum after 10.6 to 12.3 s. A token
with an expiry can end the listening.

A wrong guess: claims that reach only a member which does not listen would stay unjudged. Relays send them to all members.

## Not tried

A large fleet, and the scrub. Two limits were only read. A high-water mark without a map makes no claim, because it has no
generation. A copy of a whole block device counts as the original, so such copies of a majority can run beside their sources.
