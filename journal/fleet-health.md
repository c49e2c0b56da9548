# Health of relays and agents

Status: partly superseded by [What a rack relay's certificate can do](rack-authority.md). Commit: e9ec422.

**Problem.** Health said `ok` with a dead relay or agent. The metrics had only counts, which name nobody, and which an
operator had to compare with the map by hand. The check must cost little with 22,000 agents and nothing per epoch.

The sizes below are computed, not measured.

| Option | Cost | Verdict |
| --- | --- | --- |
| Up and down records in the map, as for daemons | A command and an epoch for each change, in the very failures that load the cluster | No |
| All names in each metrics poll | About 350 KB per second and gateway, through the replicas | No |
| Counts in the poll, names while they differ | 8 bytes per process | An agent with two feeds, or two hosts with one key, hides an absent agent |
| The sum of the names' hashes in the poll, the hashes while it differs | The same 8 bytes; then 176 KB per gateway every 3 s | Chosen |
| Incremental reports of each agent, like sessions | State for each agent at every level, and resynchronization at each failover | More code for the same answer |

Hashes replace names, because the gateway has the names in its map, and 1,000 relays then fit in one report of 64 KiB.

Relays report upward only, so a request for the lists travels down as an event, and opens a period of 5 s in which each
relay sends its list whenever it has changed. The first design sent a list once per request. Each level then added the 3 s
between requests to its age, and a tree of four levels would have exceeded the time after which a failure is reported.

A silent relay's subtree is dropped rather than marked: its descendants fail over, and are then reported by their new
parents, while the old connection may stay open for a long time.

A relay cannot tell that an agent is stale, because the request's nonce is on the agent's clock. The agent samples that
with its metrics, every 10 s, and withdraws it at once. Reporting each change was rejected: a loss of quorum would make
every agent send two more messages, the second during the recovery.

Durations are counted in polls, so a gateway that was paused does not report what it has not observed.
