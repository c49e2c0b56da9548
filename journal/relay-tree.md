# Freshness and aggregation in a tree of relays

Status: partly superseded by [Two relays in each rack, and the first copy of each epoch](rack-relays.md). Commit: f568a63.

## Confirming the top of the tree

`quorum` in the replica's status was true for a follower behind a 30 kB/s link, because the commit index reaches it as
late as the entries do. Its relay stayed fresh for minutes.

- **A lease or a timestamp in Paxos** would need new peer messages and would not work beside version 1 members. Not built.
- **Periodic read barriers from each role.** Chosen. A barrier that was sent at t0 and has passed confirms the epoch as
  of t0, it travels behind the data on every link, and version 1 replicas answer it. It costs five barriers per second
  and process.

Two things were not obvious. A replica passes the barrier also for a consumer that is *ahead* of it, whose feed has not
started, so a role counts a barrier only after the replica has shown the role's hash. And a version 1 standalone relay
sends no barriers, so a new replica clears `quorum` in the status that it sends to relays while its barriers fail.

## The age in a delayed answer

With 64,000 connections an answer to a nonce must wait up to 100 ms for the next write. Counting the age back from the
answer would add that wait. The relay counts it from the request's arrival instead, which is never before the request
was sent, and uses its newest confirmation. The wait then costs nothing.

## Admission

A fence is acknowledged before it is sealed, so a relay that checked only its epoch admitted the fenced client. Every
hello now waits for a barrier. Refusing when the barrier fails would end service without quorum, and admitting as fresh
would keep the bug during an election. The subscriber is therefore admitted as stale until a confirmation is newer than
its hello. The same comparison tells a subscriber that is ahead of a lagging relay from one of another history.

## Pull or push

| | Queries go down the tree | Changes go up the tree (chosen) |
| --- | --- | --- |
| `/v1/sessions`, and each gateway's metrics poll | Wakes every agent: at 2,200 agents, five polls per second are 11,000 wakeups | Ends at the top relays |
| A barrier | Wakes every agent at each repetition | Wakes the agents with unconfirmed daemons |
| Memory | None | One record for each subscriber at each level |
| A failover | Nothing | The agent repeats its list |

These are counts, not measurements; only the second design was built.

## Cycles

Relays that list each other as upstreams form a cycle at the first rebalancing, because a barrier through the other
relay still passes. Ages then grow and break it, but until then each session would be reported around the cycle without
end. A relay therefore tells those below it the names of the relays above, and refuses to feed any of them.
