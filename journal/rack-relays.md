# Two relays in each rack, and the first copy of each epoch

Status: partly superseded by [the search](relay-search.md) and [a rack relay's authority](rack-authority.md). Commit: 095b7f7.

## Problem

With 2,200 agents on the members' relays, propagation on separate machines had a p99 of 194 ms, behind etcd's 82 ms. A
relay for each rack, forced by name, gave 61 ms, but over 200 ms whenever one relay's machine was slow. Agents chose
relays at random, and left a slow one only after 150 ms and a read barrier.

## A slow relay

Twenty racks of 40 agents (19,000 subscribers) on 20 virtual machines of 4 cores, five members, a round trip of 3 ms,
the reference workload for 8 s. A rack's relays ran on the next two machines. The variants alternated.

- **Two copies** (kept): the standby is a mirror, and the agent applies the first copy.
- **Faster switch** (6dbb580): a rack's standby announces every 10 ms, and the agent asks it for the epochs and starts
  to switch when the feed is 10 ms behind. This halves the packets in a rack.

| ms | Two copies | Faster switch |
| --- | --- | --- |
| p50 | 29, 29, 26 | 32, 33, 27 |
| p99 | 66, 72, 51 | 70, 96, 50 |
| Median machine's p99 | 30, 35, 29 | 39, 38, 32 |
| Five of 40 relays paused for 80 ms of every 240 ms: p99 | 54, 78 | 92, 80 |
| The same, median machine's p99 | 31, 29 | 35, 34 |

The p99 of the whole fleet is that of the machines with most steal, whose own agents are slow, so it separates the
variants poorly. The median machine was better with two copies in all five pairs. We had expected the doubled packets
to cost more than they gain. Two copies also need no threshold, and hide a failed member from the rack.

Outside a rack a standing mirror would double a member's writes, so there it is on only while the feed cannot confirm
or is 125 ms behind.

## Failures

One run of 40 s on the same machines; the worst command of the affected seconds, from its scheduled send to the last
subscriber. Seconds without a fault had 38 to 98 ms, and the simulated rack's failure and return 174 ms. SIGSTOP stood
for a power loss; it is as silent, but the kernel still acknowledges.

| Fault | ms | Target |
| --- | --- | --- |
| The two relays on one machine stop | 52 | 350 |
| A follower stops | 189 | 350 |
| The leader stops | 486 | 700 |
| Only a follower's replica is killed | 51 | As when the member is killed |
| All 40 relays are killed for 4 s | 281, without an election | No election |

If both relays of a rack fall silent together, its agents notice only by the age of their confirmation. The feed's
simulation bounds that at 3.5 s.

## Which members feed the relays

Followers count each other's votes, so each learns a choice as early as the leader, and an epoch crosses the network
twice after that: to the relay, and to the agent. Preferring the leader would gain nothing and put the fan-out beside its
Paxos messages. The two relays of a rack start at opposite points of one order of the members, so an agent gets the
earlier of two members' copies. This was reasoned, and not measured by itself.

## Epochs without quorum

An agent used to demand a read barrier of its standby before taking anything from it, so a fence that was acknowledged
just before quorum was lost waited for the 15 s timeout of a silent feed. Taking a delta needs no such proof, because
deltas form a hash chain and relays hold only chosen ones; only moving the reports does. A probe now names the
subscriber's epoch, so that a stale relay with a newer one accepts it.

On one busy machine, with five members, one agent and its feeding member stopped, the time from the acknowledgement was:

| The standby's member | s, three runs |
| --- | --- |
| Survives | 0.13, 0.14, 0.19 |
| Is killed | 0.85, 1.03, 1.39 |
| Is stopped too | 1.42, 1.62, 1.91 |

The last two miss the target of 1 s: an agent replaces a lost standby within a second, and searches only once its links
are suspect. If one member of five has the epoch and the others answer, the simulation needs up to 4 s, of which its
members take 2 s to notice that quorum is lost. Searching at the first `cannot_confirm` was rejected, because every election would then end in a
handshake for each agent.

The simulation found three mistakes: a mirror that starts to feed may still have deltas beyond a gap in transit, a
mirror may overtake a snapshot, and a third tier raised the number of parallel attempts.

## Records and authority

- A rack's relay keeps the key `t/relay/NAME`, with an empty `address` that release 0.2 skips. A second key prefix would
  have needed its own listing, restore, health check and revocation.
- A stolen certificate could invent reports from two hosts of its rack, which mark any daemon down. Signatures by the
  agents would prevent that, but need protection against replay and exclude direct daemons. Instead, reports that all
  came through one other rack's relays need the target's support: a missed beacon, or a report against that rack.
- The supervisor cannot know a relay's rack before it has a map, and 16 processes with a map each are too many for an
  ordinary host. It starts one, and the others once the map shows that the relay has no rack.
- A member sends an agent without a map to its rack, so the members send two snapshots for each rack instead of 40.
