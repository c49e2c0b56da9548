# Measuring faults, and waiting for subscribers

Status: current. Commit: c879838.

## Problem

The benchmark had three fault cases. Its latency under a fault left out the subscribers that had lost their relay, which
are the slow ones. And `member wait` returned as soon as the members were ready, so a rolling restart left 12,732 of
64,000 subscribers current.

## What `member wait` waits for

| Option | Result |
| --- | --- |
| The subscriber count from before the restart | Not built: the command is stateless, and VMs that exit meanwhile would block it |
| A barrier | Not built: it covers daemons only, and a dead daemon would block an upgrade |
| The sum of the connection metrics stops growing for 4 s | Chosen. It needs no server change, so it also works while members run 0.1 |

The cost is 4 s for every call, also without subscribers, because a count of 0 is what a fleet in backoff looks like. A
subscriber counts from its admission, so one that is still downloading a snapshot does not prolong the wait.

## The cases

- All faults can share one run, because a full-size fleet takes 45 s to start. Recovery is therefore derived from the
  samples of each interval, and no longer from the end of the run's last outage.
- Fixed intervals failed: a recovery of 28 s set the figures of the next two cases, and a full set took a quarter of an hour.
  The benchmark now asks the simulator, and starts each case when the fleet is current.
- A pause is no power loss: the kernel still accepts connections. An ingress filter in the benchmark's own network namespace
  drops the member's packets; a queue on the sending side would serialize all loopback traffic.
- Waiting until every agent has a standby took 16 s after a restart. Nothing was stuck: rebalances continue for 40 s, and
  each left an agent without a standby for 125 ms.
- Mass changes come from the simulator: its checks would report another sender's reweights as lost writes.
- The restore uses a survivor. With an older backup the simulator would, correctly, report the lost commands.

## Measured

2,000 subscribers, one run each, on a busy machine (load 70 to 300 on 32 cores; p99 without a fault 73 to 565 ms). They show
that the cases work, and cannot be compared with a target.

| Case | Figure | Agents | Direct |
| --- | --- | --: | --: |
| A follower is killed | `subscriber_ms` | 179, 388 | 3,662 |
| The leader is killed | `subscriber_ms` | 253, 1,464 | 8,840 |
| A follower is paused | `subscriber_ms` | 263 | 6,062 |
| The leader is paused | `subscriber_ms` | 407, 544, 1,617 | 6,325 |
| A fault every 7 s | `subscriber_ms` | 517 | 4,295 |
| Rolling restart | `subscriber_ms` | 685 | Exceeded its interval |
| Restart; without caches | `recovery_s` | 1.7; 1.6 | 3.0; 2.1 |
| Restore | `recovery_s` | 2.5 | 5.6 |
| 5,000 fences | `mass_change_ms` | 3,147 | 9,495; 1,065 with a change budget in force, at a lower load |

Wrong guess: one command took 2.7 s with two members killed, and I suspected that a restarted gateway holds commands. Without
a fleet, no command took over 120 ms through two kills and a clean restart, and a second run with agents gave 376 ms.
