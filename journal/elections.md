# Elections

Status: current. Commit: 0c039a1.

## Problem

Writes must resume in at most half the best peer's time after the leader is lost, yet a busy machine, a 500 ms fsync or a 100 ms round trip must neither cause nor prevent an election. One timeout cannot serve all of these.

## The form of Paxos

| Option | Outcome |
| --- | --- |
| One ballot per slot | Rejected on paper. A new leader rewrites every unchosen entry, its promises have no size bound, and it can combine entries of several leaders, which a hash chain forbids. |
| Only a member with the most advanced log may be elected | Rejected on paper. If a lagging member is the only one that reaches a majority, nobody is elected. |
| One ballot per log prefix, with adoption by fetching | Chosen. A promise is one log position. Copying a log that is ahead is safe at any time and needs no quorum, so elections, recovery and joining share one mechanism. |

## Timing

- A closed connection starts the pre-vote at once. A wrong hint is harmless, because the other members refuse the pre-vote. The hint alone is the difference between the first two rows below: 366 ms.
- The first plan was an election deadline with exponential backoff. Instead, an acceptor answers `Prepare` immediately as a sign of life, and again when its promise is synced, and phase 1 has no deadline. With 500 ms per fsync, the simulation elects in exactly one ballot.
- Members start in the order of their ids, not at random times. Ballots are unique, so simultaneous candidates cannot split the vote.
- A tick counts for at most 50 ms. The reference workload with 64,000 subscribers, at a load average of 74 on 32 cores, caused no election (one run of 60 s).

Write gap in ms, three alternating runs of `bench/failover/run` at a load average of about 60 on 32 cores. Each clustermap probe opens a TLS connection and takes 15 to 20 ms without any fault; the peers run without TLS.

| Fault | clustermap | etcd 3.4.23 | ZooKeeper 3.8.0 |
| --- | --- | --- | --- |
| SIGKILL of the leader | 46, 48, 46 | 947, 1038, 1271 | 510, 474, 465 |
| SIGSTOP of the leader | 412, 412, 412 | 1016, 924, 1276 | 10476, 10463, 10511 |
| SIGTERM of the leader | 48, 46, 83 | 24, 28, 30 | 863, 900, 918 |
| Silent partition of the leader | 411, 405, 414 | | |
| One link of the leader cut | 71, 68, 80 | | |
| The leader's fsync takes 500 ms | 61, 71, 52 | | |

## What was wrong at first

- **Hearing a peer was taken to mean reaching it.** Under a one-way partition, a member asked the most advanced peer for its log forever. Nine of 20,000 seeds failed the liveness check, eight of them without a leader. The source is now chosen among peers that have answered a request.
- **Heartbeats wait behind large entries.** Found by calculation: a 4 MiB entry to four peers at 100 Mbit/s takes 1.3 s, which would depose every leader that sends it. Splitting entries would not help with the large messages that followers send, so the transport reports partly received frames instead.
- **A slow disk on the leader was assumed to be harmless.** It delays no commit, but the controller runs on the leader and reads only durable state. The leader now transfers when its disk trails the commit index by 1.5 s. The measure is relative to the majority, so equally slow disks cause no transfer.
