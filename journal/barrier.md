# What a barrier means, and serving without the map service

Status: current. Commit: f492795.

## Problem

In 0.2 a barrier waited for the up daemons and listed every down one. The runbook then asked for a manual wait of 3 s. A
replaced process was not listed, a daemon that had stopped long ago was always listed, and `examples/daemon.cc` did not
check freshness at all. The rule itself, to serve only while fresh, stopped guest I/O 3 s after a loss of quorum.

## When a process has stopped

| Option | Result |
| --- | --- |
| Wait 3 s whenever a daemon is down | Every fence of a real fleet waits |
| Compare `down_since_ms` with the cluster's clock | Wrong: that is the time of the proposal, and the commit may be much later. It also misses replaced and removed processes |
| Wait after any recent change of a daemon's record | Every first boot delays fences |
| **Each gateway follows the processes on its own clock** | Chosen. Only a gateway that has just taken a snapshot waits without need |

## Which PG a cut-off acting set may still serve

The design asked for a confirmed daemon in each PG. All of these were reasoned, not built:

| Option | Counterexample |
| --- | --- |
| A confirmed daemon in the current placement | After a mark-out, three new daemons confirm while the old three serve |
| The placement with the down daemons marked in | Fails after a reweight or an override. With 50 dead disks among 4,000, about one fleet in four has a PG that fails every fence |
| The same, with `up_from_epoch` and `alive_through_epoch` to see who served together | A daemon that restarted later is no witness, so two old failures and a rolling restart block fences |
| **The primary reports that it has peered** | Chosen. Peering is what stops earlier intervals, so this needs no placement. The controller is asked only if an unconfirmed daemon is down |

A PG below `min_size` has peered but is inactive, so its report names its complete copies. The cost is that a daemon that
serves by peering must send status reports, and that any blocked PG fails the barrier while one of them is down.
My first version ignored fewer than `min_size` daemons that had been down for over 3 s. A review found the gap: their peers
may have been cut off too, renewing their leases until just before they confirm. A raised `min_size` would have been another gap. A large
fleet always has several dead disks, so the threshold gained little, and is gone.

The design also had a daemon wait for the epoch of every message. Only client requests and lease grants need that: the first
orders a replacement after the fence, and the second bounds a primary's lag. A replica that waited on every write would
add the skew of the feed to each write, and stall more PGs when epochs are uneven without quorum.

## Measurements

The longest request of one client that reads and writes 16 objects in 8 PGs: 8 daemons with agents in 4 racks, 3 members, one
busy machine (load about 80 on 32 cores), three runs. The figures of 0.2 are from the review that found the stalls.

| Fault | 0.2 | Now | Target |
| --- | --- | --- | --- |
| None | | 0.06, 0.04, 0.03 s | |
| No quorum for 15 s | 13 s | 0.07, 0.08, 0.06 s | None |
| One host gets no epochs | 300 s | 3.0, 3.2, 3.2 s | 6 s |
| A barrier meanwhile | Fails | 3.2, 3.1, 3.1 s | 8 s |
| A clean stop | 2 s | 0.06, 0.06, 0.05 s | 0.25 s |

With reporters in fewer than three other racks, the controller adds 2 s to the third and fourth rows; that was not measured.
A first idea for the clean stop was to stop serving at once. Releasing the leases and serving until the mark-down is
better, because the stall then does not depend on the controller's batches.

## Replayed fences

A relay that catches up may pass a fence that was lifted since. Suspending the subscriber until a read barrier would have
needed another phase. Instead a relay or an agent that is stale, or unconfirmed since the hello, ends the session as
`unavailable`, and the next admission, which has such a barrier, decides.

## Timeouts of `fetch_past_map`

The review saw 89 in 14,300 calls. With the binaries of 0.2 and a timeout of 3 s, the whole fault test gave 29 in 13,385.
Each began during a slow link of 8 kB/s, where one page may need a minute, while its process or its agent was
paused, or while no reachable member could read its history. Restarts, pauses and a slow follower alone gave none in
12,143 with a timeout of 8 s. No query was found lost. Reading found one slow path after an outage: a member that lagged behind the
client answered a rewind with nothing, which the library took for an epoch of 0.1. It then replayed from epoch 0, or
reported `not_found`. It now reports `unavailable`. Whether that path caused the review's timeouts is not known.
