# When a subscriber changes its relay

## Problem

A subscriber left a paused member after 5 s of silence and up to 4 s of jitter. It tried relays strictly one after
another, with growing timeouts, so 24 silent standalone relays hid the members for 298 s. But whatever makes failover
fast must not move a fleet at each election, or when quorum is lost.

## Rules, and what each gains

The switches were counted in the feed's simulation, with two seeds and one rule removed at a time.

| Rule | Without it | With it |
| --- | --- | --- |
| A standby that stays ahead must also pass a read barrier | A leader that is cut off just after a commit is the only one with that epoch, so agents move *to* it and back: 17 and 22 switches among 30 agents | 7 and 4: exactly the agents of that leader |
| A switch that does not help doubles the delay | Six subscribers behind their own slow links switch 140 times a minute, and restart their snapshots | Under 60, the test's limit |

Other choices:

- **Daemons and clients use the agents' standby, temporarily.** The first design of a probe trusted a greeting and then
  dropped the old connection, and a rebalance needed code to skip the epochs that the new relay repeated. Comparing in
  standby mode needs neither, and loses no confirmation.
- **A second rule covers a quiet cluster.** Without new epochs the standby is never ahead, and its confirmations keep the
  agent fresh. But failure reports would go to the dead relay, so no epoch would ever come.
- **Parallel attempts are limited for each tier.** The first version allowed three of any kind. A trace showed three silent
  relays holding all of them for 3 s while the only member was back. Clients get one attempt to a member, because 64,000
  of them cannot tell a busy member from a silent one.
- **Dropped: discarding evidence after a late timer.** It was meant for a paused agent, but input is read before timers
  run, so it never applied in that case.
- **Not built: reading the standby only when the feed is quiet.** An agent wakes 1.00 to 1.07 times for each epoch at 110
  to 125 epochs/s, standby included, and its profile is flat, so there is little to gain.
- An epoch that changes no confirmation time skips the evaluation of these rules, which was 1.6% of that profile.

## Measured

Real processes on a busy machine (load 20 to 70 on 32 cores), one run each. The worst subscriber, from the commit until it
holds the epoch.

| Fault | 400 direct daemons, before | Now | 250 agents |
| --- | --- | --- | --- |
| A follower is killed | 237 ms | 265 ms | 26 and 31 ms (two runs) |
| A follower is paused | 8,970 ms | 997 ms | 253 ms |
| Only its replica is paused | 5,474 ms | 1,251 ms | |
| The leader is paused | | 1,012 ms | |

With about 300 agents at load 100 to 140, the same figures were 440 to 1,515 ms, and 200 to 330 ms without any fault.

With 60 agents, from the fault until the last one's new feed, by their logs:

| Fault | Time | Agents that moved, of those on the member |
| --- | --- | --- |
| A follower is killed | 9 ms | 11 of 11 |
| A follower is paused; only its replica is | 378 ms; 371 ms | 20 of 20 |
| The leader is paused (two runs) | 457 ms; 670 ms | 14 of 14; 3 of 3 |
| All members start after 8 s | 511 ms | All |
| None, twice 10 s at load 54 and 70 | | No switch for lag |

## After a restore

In the simulation, backoff adds under 6 s. The rest is probably bandwidth: the epoch jumps, so every subscriber needs a
snapshot. The 60,000 keys alone are 1.9 MB that do not compress, which makes at least 120 GB for 64,000 direct subscribers,
at 256 MiB/s for each relay process. That is the order of the 130 s that were seen. It is derived, not measured.
