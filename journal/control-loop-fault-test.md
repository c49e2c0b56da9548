# The control loops and upgrades in the fault test

Status: current. Commit: 89e7eb9.

## Problem

No fault test covered the leader's limit on bulk writes, and no check bounded a subscriber's lag after a slow link. On separate
machines, the upgrade from 0.2 failed two checks for documented reasons, which hid the simulator's other checks.

## Design

| Option | Result |
| --- | --- |
| Bulk writers in the main scenario | Not built: they would change the workload of every existing fault |
| Daemons that answer probes late by a fixed time | Not built: the rate then only falls to its floor, so no capacity exists to compare it with |
| A scenario with daemons that apply 120 kB/s | Chosen. Each bulk command also writes two registers, so every check of commands covers it |

Each new check has a corruption of a history. Seven bugs were also planted in the product, one run each:

| Planted bug | Found by |
| --- | --- |
| No limit | `bulk_writes_are_limited` |
| No guaranteed rate; fences wait too | `exempt_writes_never_wait`, both |
| A wait of 7.5 s | `waiting_writes_time_out` |
| The worst rack counts; a silent relay counts | `stalls_never_stop_writers`, both. The second was missed until the relay had time to report its daemons before its pause |
| A round stays at 2 s after congestion | `readers_recover_from_slow_links` |

The scenario passed with six seeds on 2 cores. On one machine, an election counts against the loss of all rack relays only if it
follows two of three losses, because a busy machine can cause one. On separate machines, none is permitted.

## What it found in 70224e0

- **A new leader admitted every waiting bulk write**, because it had no report of a daemon yet: 20 batches in 0.5 s. Fixed.
- **A write with a request id that timed out was `unknown`**, not `refused`. The integration test sent no id. Fixed.
- **The 5 s start again at each leader**, so answers took up to 7.7 s. The manual now says so.

## Separate machines

Six clusters share 19 machines, later 20: direct, racks, upgrades from ad3a4a8 and from 70224e0, restores with holds, and bulk writes. In nine
minutes they get 11 power losses of all members, 4 of some, and 4 of relays or hosts, both kinds of partition, pauses, slow disks,
two slow links, clocks 2 h ahead and behind, an erased disk, three restores, and three losses of all rack relays.

In the upgrade from 0.2, a barrier of an old member must name its down daemons, as 0.2 promised. The workload sends the new command
`client.set_keys`. The simulator of 0.2 is built to keep every violation with its time. One is accepted only if it is the documented
refusal of an unforced `daemon.replace` or `daemon.remove`, while a new member can have run the old module.

| Code | Safety checks | Slowest subscriber: direct, racks | Other failures |
| --- | --- | --- | --- |
| 6fd2a11 | No violation; four checks lacked evidence | 173 s, 16 s | |
| 310fa02 | Passed | 196 s, 17 s | The leader's two bugs above. The racks' simulated agents still lagged by 2.3 s at 8 s after a slow link |
| 0924cf4, only these two fleets for 140 s | Only the simulator's, passed | 21 s, 16 s | None. Both lagged by under 1 s from 2 s after each slow link |
| b8ea546 (0.4.0) | Passed in all six clusters, with 151,703 acknowledged commands recorded | 18 s, 15 s | None. Every fleet lagged by under 1 s within 5 s of the end of each slow link |

**The direct fleet's lag of minutes was the simulator's.** Real library processes of that cluster met the bound. In a profile, both
simulator processes used 0.9 to 1.0 cores for most of that period, against 0.2 to 0.5 before, in edits and compactions of maps, and the machine's memory was 78% used.
Their sessions share an epoch only if its frame is cached, and the cache held 4,096 epochs and one encoding of each. It now grows, and
keeps every encoding. Three attempts to reproduce this on one machine failed, and the first guess, that a batch is shared only whole, was
wrong. The relay's loop also changed before the third run, and the racks got a second machine, so no change's gain is known by itself.

**Steps of a commit.** With 40 ms between two groups of members, the losses in each cluster of the second run hit 2 to 8 recorded commands
that were lost, 8 to 15 that were unanswered but kept, and 45 to 164 of any client that only some disks had installed. None fell between an
acknowledgement and its installation or publication; `PowerLoss` in the simulation covers every step.
