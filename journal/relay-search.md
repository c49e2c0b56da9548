# Searching for a relay when both links fail

Status: current. Commit: 68c3028.

## Problem

An agent looked beyond its two links only once their confirmations were 1.75 s old, and then with backoffs. Two silent
relays of a rack could therefore make its daemons stale, and a fence that was acknowledged just before a loss of quorum
took seconds. The target for both is 1 s, without further packets to agents and without handshakes at each election.

## What was built

- **An unanswered request is evidence.** A relay is silent if it sends nothing for 100 ms after a request for a
  confirmation, or for twice its slowest recent answer, up to 400 ms.
- **The two links are asked in turn**, and each at once when the other is silent, overdue or closed. The same requests
  then find a double failure in half the time.
- **A search** tries each other relay once, 20 ms apart, when both links are silent or have been stale for 125 ms.
- **If a link is stale, the probe needs an overdue epoch.** Otherwise the probes that arrive just after an election
  would each cost a handshake, which is why such a search had been rejected before.
- A stale relay admits an agent or a relay at once, instead of after 200 ms.

The worst case is 625 ms until the next request, two timeouts of 100 ms, and the search. Only more packets would shorten
it. The rules were measured together, except the last correction below.

## Measured

`python3 -m outages`: five members and 40 agents on one busy machine (load 18 to 102 on 32 cores), alternating with
70224e0. Milliseconds from the acknowledgement until the last agent's client has the fence. In the first four rows, two
members are stopped before the fence and two fail after it, so one of five can serve it.

| Case | Before | Now |
| --- | --- | --- |
| Agents on members; the last two are killed | 1,587, 2,389, 1,850 | 711, 766, 367 |
| The same; stopped | Over 6,000 twice, 2,936 | 734, 798, 736 |
| Five racks with relays; killed | 459, 1,169, 444 | 47, 150, 106 |
| The same; stopped | 160, 20, 18 | 429, 21, 38 |
| Both relays of the rack are stopped | 2,955, 2,354, 1,864; one stale client | 738, 687, 738; none |

With racks, a run is slow only if one rack's four links all go to failed members. Other runs of the fourth row took
1,183 to 1,226 ms before the change. The feed's simulation, as the worst of 30 seeds, gives 857 ms for one holder among
five members, 952 ms under load, 536 ms with racks, and 814 ms for two silent relays.

The cost: an idle agent woke 3.6 to 3.9 times per second before, and 3.8 to 3.9 times now. In the simulation, 24 agents
that lag by 700 ms for lack of CPU made 26 to 41 handshakes in 20 s, and at most 5 at a lag of 300 ms.

## Wrong guesses

- We expected that members would have to learn to pass chosen entries on without quorum. Every Paxos message carries
  the commit position already, and a member without a leader fetches the best log. The slow agents had no live link.
- The first version took 973 to 1,249 ms with stopped members, and 1,242 ms in the simulation. A standby announced the
  fence and then stopped; the barrier request to it starts no timeout, and had used up its turn. Asking the feed as
  soon as it is overdue brought the simulation's case to 856 ms.
- More standbys for relays were not built. A relay asks every 200 ms, so the same search is fast enough for it.

If a rack's relays answer their agents but are silently cut off from every member, the agents still notice only at the
age of 1.75 s. Letting a relay report that earlier would send a rack's agents to members that may merely be overloaded.
