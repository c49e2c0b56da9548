# A budget for the map

Status: current. Commit: b182bea.

## Problem

A 120 KB batch of 48 grants with 256 pools writes 12,336 records, and nothing refused it. Under a memory limit all five
replicas then crash-looped at every start.

## Where the size is kept

| Option | Result |
| --- | --- |
| Counters in the module's `Totals` | A defective module passes the limit. Not built |
| A usage record that the host rewrites with each command | One more write per command, and wrong after a repair, a restore or a rollback to a host that ignores it. Not built |
| The record set counts its records and bytes, and the speculative layer adds its difference | A function of the records, so equal on all replicas and never stale. Chosen |

Only the limits are a record. A command is refused if a count ends above the limit *and* above its previous value, which is
all that a map over its budget needs in order to shrink.

The first design put the reserves directly above the budget. A map that an earlier release had filled beyond them would
then have refused every fence from its finalization on. The record therefore also holds the size at which it was written,
and the reserves start at the greater of the two. Liveness has a second reserve, because fences can fill the first.

The default was guessed from 2.55 million records for ten times the reference map. Indexes that were added at the same
time made that 2.70 million, so the warning moved from 75% to 80%. A test keeps the two apart.

## Measurements

`python3 -m limits restart`, five members on one busy machine (load average 25 to 45), one run each. 121 commands were
unresolved: the longest loop and four windows of worker crashes.

| Fill | Records; bytes | Peak PSS of a member | First write after the restart |
| --- | --- | --: | --: |
| Wide grants, with a copy of the map in every process (load average 150) | 3.49 million; 310 MiB | 3,795 MiB | 19.4 s |
| Wide grants, shared store | The same | 817 MiB | 7.7 s |
| Fences, reserve included | 3.72 million; 322 MiB | 767 MiB | 5.6 s |
| Clients, and an unresolved finalization that adds an index | 2.96 million; 320 MiB | 943 MiB | 10.1 s |

A full blocklist exposed the controller, which scanned all of it each second and built a command for every expired entry.
It now scans 100,000 entries a second.

## Every other bound, as of release 0.3

If the map was already over its budget when that was set, the reserves start at its size then. Membership changes, the
deny list and `clustermapd token recover` are not limited.

| Collection | Limit | At the limit |
| --- | --- | --- |
| Clients, blocklist entries, overrides, flags, agents, indexes | The map's budget | `limit_exceeded` |
| Daemons; pools; tokens; relays | 100,000; 1,000; 500; 4,000 | `limit_exceeded` |
| Denied keys; removed relays | 1,024; 4,000 | `limit_exceeded`, for the next denial or new relay |
| Members and removed member ids | Ids up to 65,535 | `invalid_argument` |
| Results, request ids, command bodies, reproducers, epochs, applied log entries | The `retained_*` settings | The oldest are trimmed |
| Writes that are not sealed | 16 MiB | They are sealed at once |
| Kept modules | 4 | The oldest inactive one is deleted |
| Faults before commit, in each gateway | 256 or 16 MiB | The oldest of the principal with the most is dropped |
| Flows, and the state of each limiter | Two for each token | Removed when idle |
| Failure reports | 256 for each daemon, until they expire | Further ones are ignored |
| Reported PGs in the controller | 32,768 for each daemon, 2,097,152 in all, for 15 s | Further ones count as unreported |
| Expired blocklist entries in the controller | 10,000; it scans 100,000 entries a second | Later ones stay in force for longer |
| Deltas that a relay keeps | `history_kib`, and more during a download | A subscriber that is further behind gets a snapshot |
| Sessions that an agent or a relay reports | 4,096; 1,048,576 | `overloaded` |

| Queue | Limit | At the limit |
| --- | --- | --- |
| Gateway: connections | `max_connections` | A new one replaces one without an open request, or gets `too_many_connections` |
| Gateway: open requests of one principal, long polls and history reads included | 3/4 of `max_connections`; 7/8 for a small priority command | `overloaded` |
| Gateway: bodies over 16 KiB in transit | 64 MiB for each principal, 256 MiB in all | `overloaded` |
| Gateway: requests that wait for a worker | The open requests, for 10 s. Flows take turns, and none gets every worker | `worker_timeout` |
| Gateway: barrier and session requests | 64 | `overloaded` |
| Gateway: requests that need the status reports; balance plans | 64 reads and 256 commands; 4 | `overloaded` |
| Gateway: client instances that wait for the disk | 200,000 | Further reports are dropped |
| Replica: commands that wait for the leader's answer | 128 MiB; 32 MiB more for priority commands, and 32 more for the controller | `overloaded` |
| Replica: read barriers | Each ends within 1.5 s | `no_quorum` |
| Leader: commands that wait for the log | For 5 s. 16,384 or 16 MiB for each flow; four times that for all priority flows, and for all others | `overloaded`, except for one small command of each flow |
| Leader: retries that wait for a result | 16,384 | The outcome `unknown` |
| Replica: invocations of its worker; their results | 1,024; 64 MiB | Execution pauses |
| Replica: data for a worker | 512 MiB | The worker is replaced |
| Replica: messages for a peer | 48 MiB | Further ones are dropped, and sent again later |
| Replica: events for a role or a relay | 64 MiB | It is disconnected, and catches up from the history |
| Replica: snapshot data that waits for the disk | 16 MiB | The download pauses |
| Replica: handshakes on the peer port | 256, each with a first frame of 4 KiB | The oldest is closed |
| Controller: requests for acting sets | 262,144 | Further ones are dropped, and repeated by their daemons |
| Controller: commands of one kind | One batch of 1,000 | The rest follow in the next batch |
| Relay: subscribers, handshakes, unread data | The settings `max_subscribers`, `max_handshakes` and `stall_timeout_ms` | See there |
| Agent: connections of its subscribers | See agents | `overloaded` |
| Relay: snapshot transfers | 16 | Further ones wait |
| Relay: requests for past epochs | 64 for each subscriber, 65,536 in all | `overloaded` |
| Replica: the relays' reads of past epochs | A third of its time after a burst of 150 ms, 250 epochs at once; 4,096 queued | They wait; then `overloaded` |

The peer port holds at most 256 connections without an accepted hello, for 2 s of TLS and 3 s for the hello.
