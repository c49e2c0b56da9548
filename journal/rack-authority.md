# What a rack relay's certificate can do

Status: current. Commit: 0703901.

## Problem

A rack's relay runs on an ordinary host, so its certificate must harm only that rack. Only its notices and barrier
confirmations were limited. We went through every field that it can send.

| With one certificate | Now |
| --- | --- |
| Sign an agent's credential for any library | Only members sign, and relays pass the requests up |
| Report another rack's relays and agents as working, or as lagging | The relay above drops those entries |
| Cancel missing agents in `agent_hash_sum` | Gateways compare the lists every 3 s, at 8 bytes for each agent |
| List sessions, and block a feature, in another rack's name | They are ignored, and a refusal names the relay |
| Replace a member's own metrics, or subtract from a sum | Only known names, and no negative value |
| Outweigh the fleet's delay histogram | The weight is bounded by its sessions |
| Claim so many connections that the leader ignores all delays | At most the rack's daemons |
| Make a standalone relay's report too large, which disconnects it | Names, labels and notices are bounded |
| Fill the session table over eight connections | The limit covers all of its connections |
| Mark down any daemon that is reporting a real failure in its rack | That report must have lasted 4 s |

The claimed connections and the session table were found by reading, and have no test. The last row delays the decision
by 4 s when only two racks report each other.

A relay can still invent clients on its own hosts, as each of those agents can. It thereby overstates its rack's share of
a sum, or blocks a feature until an operator uses `force`. Floods are limited only for each connection.

## Credentials

- **Checking the issuer's rack in the library** fails, because a starting library has no map and does not know its host.
- **A rack in the certificate** would not bind the certificates that exist, and the map could no longer change the rack.
- **Only members sign** (chosen). A new agent needs one round trip to a member. Below a member of an earlier release, a
  relay still signs, which the libraries of that release accept.

## Reports of one rack

Reports that all came through one other rack's relays waited for the target to miss a beacon.

- **The target's lost session** shows a crash, but not a hang, and a session also ends at every failover.
- **Beacons every second** would wake every agent.
- **A request for a beacon** (chosen) costs nothing until such reports exist. The controller sends six, 500 ms apart. A
  daemon that answers none has been out of contact for as long as makes it stale.

With a stopped daemon, `python3 -m outages one` took 12.2, 12.2 and 12.1 s before, and 3.1, 3.1 and 3.1 s now. Reports
of two hosts wait 2 s in any case. Each node on the route declares that it passes requests on, so an earlier release is
not taken for silence. A new leader has not seen that declaration, and waits for the missed beacon.

## Failures one after another

`python3 -m outages failures` reports daemons from three racks for 2 s, on one busy machine (load 50 to 100 on 32
cores). The worst time from the reports until a subscriber has the daemon down, in ms; every run made four epochs.

| Spacing | A batch every 700 ms (kept) | Every 680 ms (e14e56c) |
| --- | --- | --- |
| 10 ms | 742, 720, 712, 714 | 692, 694, 696 |
| 30 ms | 807, 698, 706, 705 | 676, 682, 679 |
| 80 ms | 704, 704, 689, 699 | 696, 653, 656 |
| 300 ms | 621, 612, 615, 607 | 552, 541, 547 |

The first run of each row was beside the start of 2,200 agents, and one missed 750 ms. The shorter interval would not
have saved it, and tolerates 40 ms of jitter instead of 100 ms before a fifth epoch.
