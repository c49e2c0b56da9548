# When a subscriber changes its relay

Status: partly superseded by [Two relays in each rack, and the first copy of each epoch](rack-relays.md). Commit: cad8dc2.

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

## One fault after another

The rules above were tested one fault at a time. A full-size run with faults in turn had one agent 2.6 s behind a stale
follower, and a fault test left 2 or 3 of 2,400 direct subscribers on a throttled member for 14 s. Each cause became a
scenario of the feed's simulation first. The figures are the worst subscriber, for two seeds.

| Cause | Before | Change | Limit now |
| --- | --- | --- | --- |
| A feed counted as catching up until its next confirmation, and was not compared meanwhile. After a fault about 50 agents rebalance each second, so one always is in that state | 1.7 to 2.4 s | Only a real backlog exempts a feed, and a rebalance opens the next standby at once | 400 ms |
| A backoff ended only at the next rebalance check, up to 40 s later. A client's fault 5 s after a loss of quorum | 12 to 18 s | It ends after 2 s of confirmations | 7 s |
| Each new suspicion drew a new delay of up to 3 s. A member that is stale for 0.5 s in every 4 s | All 6 or 7 clients stayed | The first delay is kept | All leave |
| A probe costs a handshake, so clients backed off to 32 s without quorum. Quorum returns, but not on their member | 30 and 53 s | A stale relay closes a probe before the handshake, and the backoff ends at 6 s | 13 s |
| Confirmations queue behind a snapshot, so a slow one looked like a failed relay and started again elsewhere. A transfer of 11 s | 20 s | Each chunk counts as progress | 15 s |

Keeping a stale standby open would also have ended the wait for quorum, but doubles the connections of a direct fleet, and
does not help when the standby is in the minority too. The throttled member's 14 s were not reproduced on real processes.
They equal 3 s of staleness, 3 s of delay and 8 s of backoff, which the second and third rows remove.

## At 64,000 subscribers on agents

`bench/run recovery --agents --one-fleet`, idle machine, one run each at a steal below 2. `subscriber_ms`; without a fault
it was 97 and 67.

| Fault | Before the table above | After it |
| --- | --: | --: |
| A follower is killed; the leader is | 178; 317 | 194; 204 |
| A follower is paused; turns stale | 455; 2,607 | 423; 478 |
| The leader loses power | 847 | 653 |
| Rolling restart | 390 | 313 |

The second run also has cheaper agents, so only the stale follower's gain belongs to this page. Two changes followed it:

- **Overdue epochs.** The wait was up to 200 ms for an announcement, and then 150 ms. More announcements would wake every agent
  more often, so the heartbeat names an epoch that the standby has had for 125 ms instead. By arithmetic the worst wait falls
  from 350 to 275 ms.
- **Standbys are replaced within 1 s instead of 200 ms.** The worst sample of every kill and restart was in its first 250 ms.
  About 1,500 agents lose a feed or a standby then, and their handshakes are an estimated 3 core-seconds. The price is a longer
  time in which a second, silent fault finds no standby.

In the first run, no agent moved in 5 s without a fault, and one of 2,200 did under a busy loop on every core, which put the
fleet 6 s behind. A loss of quorum for 5 s moved none and cost 4,550 handshakes, before stale relays declined probes.

**Not built: repeating a command early.** A command that is sent to a silent gateway waits for its client's timeout, 2 s in the
simulator and 3 s in Python. A shorter one would turn refusals without quorum into unknown outcomes, and parallel attempts
would double the load of an overloaded cluster. The benchmark reports both `command_ms` and `live_gateway_ms`.

## 64,000 direct subscribers

With a stale follower, the last client moved after 41 s (busy machine). The stragglers were in the four simulator processes
whose threads were saturated: handshakes and timers got 1 ms for each batch of live links, however long that batch took. With
half as long as the batch, it was 17 s, and the last daemon moved after 1.6 s. A restart of all members still took 70 s there, with no idle
CPU. A slice as long as the batch was no better (about 21 s, and a restart that had not ended after 80 s, at a higher load). A real process has one session, and never reaches this limit.
