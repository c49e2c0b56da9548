# Fencing a host or a site

## Problem

A lost site has 83,000 VMs. Release 0.5 fenced them one record each, which took 4.5 s with a sample of the fleet and sent
every record to every host. The target is 1 s.

## The record

| Option | Result |
| --- | --- |
| The command writes a blocklist entry for each instance | Its work and its delta grow with the VMs, and it exceeds the limits of one command |
| A fence names a host, and denies whoever is assigned there now | A `client.assign` or a `rack.move` would lift it, and no new VM could start there |
| **Each instance stores the host, the site and the log index of its first assignment, and the fence a log index** | Chosen. One write, and two more lookups for each authorization of an instance that has a host |

A batch has one log index, so a fence covers the assignments of its own batch. An assignment after the fence in the same
batch would be born fenced, so it is rejected. A repeated fence always writes: skipping it would need a stored last
assignment for each host and site.

Giving `host` to every listed instance that has none looked like the simple path for the VMs of 0.5. It puts the source of
a live migration on the target's host, where the source's fence misses it. So only an assignment that adds no instance does that.

## What `--wait` may conclude

A fence misses an instance without a host. The first idea was to list the sessions from the host, and to succeed if none
lacks one. A model testing an earlier implementation paused a rack's relay, and got a success while such an instance was connected.

| Option | Result |
| --- | --- |
| Wait until a silent relay's subscribers must have left it | A host that is cut off with its relay still writes, and this is the case that fences exist for |
| Remember where each instance was last seen | A member misses what happens while it is down, so absence would again count as proof |
| Succeed if the map has no writer without a location, or else each agent there has reported the fence's epoch and its relay has listed its sessions | Built first. The second proof is empty for a host without an agent, and misses a direct session from an unknown address, and an instance that is paused and has no session |
| Require a session elsewhere of each writer without a location | An unassigned client may have a second instance, and a relay lists only 1,000 sessions |
| **Succeed only if the map locates every writer** | Chosen. Sessions only name the instances that contradict their assignment |

The cost: one unassigned client with write access anywhere makes `--wait` exit with 10, although the fence is in force. That was already
so for every dead host. The message names the client, and assigning it a host ends that.

A site's check asks where the writer's host is now. The site in its location proves nothing: the host may have joined the fenced site and
then lost its agent.

**A false host cannot be detected.** In run A, an instance is assigned to host X and has not started, and host Y is dead. In run B, Y is only cut off,
and the instance starts there from the agent's cached map. The service gets the same commands and messages in both, and must let the evacuation of Y
proceed in A. An agent could refuse an instance of another host, but one that connects directly, or has a cache, needs no agent.

The check runs natively on the gateway's background thread, and scans all clients. An index of the unlocated writers would
have cost a record for each client of 0.5.

## The barrier's pools

A barrier for a site cannot name 83,000 clients. The gateway counts the clients of each host and site by pool, from the first
such barrier on, and adds their withdrawn grants.

## Budget

An assignment costs one index record. A cell with two volumes and an assignment for each VM, and names of 36 characters,
has an estimated 1.7 million records and 218 MiB (`CellBudgetTest`), which is 48% and 68% of the default budget. The
default therefore stays. The region with assignments exceeds it, and its benchmark raises it.

## A departure before the fence

A model testing fences reassigned a VM away from a host while the daemons of its PG were cut off, and then fenced the host. `--wait` succeeded,
and the old instance still wrote: the barrier covered only the pools of the clients that were there at the fence.

| Option | Result |
| --- | --- |
| All pools once any client has left | The first fix. In a busy site that is usual, so its barrier waited for dead PGs of unrelated pools |
| For each scope and pool, the last departure | Misses a grant that was withdrawn before the client got its host, which a cut-off daemon still honors |
| The names of the departed clients | Each check would decode 83,000 records after an evacuation |
| **Both: the pools of each departure, and its name only to attribute the withdrawn grants** | Chosen. They share the table of the withdrawn grants, so a restarted gateway also reads them from the history |

## An unassignment after the fence

`client.unassign` deleted the locations, and so lifted the fence.

| Option | Result |
| --- | --- |
| Reject it while a fence denies an instance | Refuses safe work, and misses the usual order: fence, assign a successor, unassign |
| Turn the location into a blocklist entry | An evacuation would send 83,000 records to every host, and `unfence` would not remove them |
| **Keep a location while a fence denies it** | Chosen. No reader changes. Fences need not be removed, so a client keeps at most 16 such locations |
