# Subscribers expose a rollback

## Problem

A member boots from a snapshot of all its disks, while two members lag and the other two are unreachable. The three have
the disks and the messages of an honest restart, so they elected a leader. Health showed `subscriber_diverged`, and the
leader still acknowledged a write that reused an epoch. The evidence was in the cluster, and nothing acted on it.

## Options

| Option | Cost | Result |
| --- | --- | --- |
| Every rebooted member waits for a fourth one | An honest power loss of a bare majority needs an operator, and misses the 30 s | Kept as `wait_for_further_member`, off by default |
| Every restart of a bare majority listens | 8 s more for each crash of a process | Rejected. The sync position in `/dev/shm` already tells a restart from a reboot |
| The relay judges, with its existing `subscriber_diverged` | It needs a confirmation, which a listening cluster must not give | Rejected |
| The leader commits a `data_lost` entry | The election and that entry take the lost entries' indexes, so the members that return conflict, and only a restore helps | Rejected |
| Each member judges, stores the claim outside the log, and stops voting | One row, and a message each second while there is a claim or an overruling | Chosen |

The first plan had one barrier: elect a leader, hold its writes, pass a read barrier, and judge. That has the fault of the
fourth row. So a listening member also judges without a leader. A recovery round that starts after the claim and that an
intact majority answers gives it a log with every chosen entry. Each Results entry seals at most one epoch, which bounds
the epochs of that log without applying it. Beyond the bound, the member stops before anyone votes. When a holder of the
lost entries returns, the member adopts them, finds the claimed hash, and continues with no loss and no operator.
Only a claim within the bound, or one that arrives after the listening, needs the election.

## Scale

A relay keeps no table of claims. Subscribers repeat theirs in their confirmation requests while the relay is behind, and a
relay process sends at most 32 every 200 ms, those with the highest epochs. A member keeps 64. A hello whose epoch is in the
relay's history costs one comparison of a hash, and a VM client's costs nothing. These are limits of the code; no run with a
large fleet has measured them.

## Who may stop the cluster

An epoch's hash is no signature, so a claim of a future epoch cannot be verified. Two clients that agree were considered as
enough, but one tenant can own any number of clients. Only daemons, agents and relays count, and each relay on the way checks
the claimant's key against its own map, since the first one may be stale. An agent's claim covers its VM clients. The operator
overrules a subscriber or a forwarding relay by name. That cannot go through the log, which has stopped, so the members merge
their sets of names.

## What the first design missed

- A subscriber that has a connection sends no hello to a stale relay. If a member with the lost epochs is cut off from its peers
  but still has the subscribers, none of them would reach the listening members. A listening member's relay therefore takes
  the probes of subscribers that are ahead.
- The first write after a reboot creates the file in `/dev/shm`, so a crash during the listening would have ended it. The
  reboot is stored in the Paxos state until a recovery ends.
- A new incarnation is ahead of the sync positions that would expose the rollback, so the member listens before it starts one.
- A hello is a single statement, and an agent can get a later epoch from its second relay. Hence the repetition.

## What remains

If no member or subscriber that answers within 10 s saw the lost commit, the run equals an honest reboot. The 10 s are the
longest delay between a subscriber's attempts, 3 s, and a connection timeout of 3 s, with a reserve.
