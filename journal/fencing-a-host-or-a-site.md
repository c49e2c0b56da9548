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
| **Succeed only on positive evidence** | Chosen. Either the map has no writer without a location, or each agent there has reported an epoch with the fence, and the relay process on that path has listed its sessions |

The cost: one unassigned client with write access anywhere makes `--wait` exit with 10 for every dead host. The message
names it, and assigning it a host ends that. With every writer assigned, the check needs no answer from the lost site.

The check runs natively on the gateway's background thread, and scans all clients. An index of the unlocated writers would
have cost a record for each client of 0.5.

## The barrier's pools

A barrier for a site cannot name 83,000 clients. The gateway counts the clients of each host and site by pool, from the first
such barrier on, and adds their withdrawn grants. It does not keep the names of the clients that have left, so once one has
left since the fence, all pools count.

## Budget

An assignment costs one index record. A cell with two volumes and an assignment for each VM, and names of 36 characters,
has an estimated 1.7 million records and 218 MiB (`CellBudgetTest`), which is 48% and 68% of the default budget. The
default therefore stays. The region with assignments exceeds it, and its benchmark raises it.

## A departure before the fence

A model testing fences reassigned a VM away from a host while the daemons of its PG were cut off, and then fenced the host. `--wait` succeeded,
and the old instance still wrote: the barrier covered only the pools of the clients that were there at the fence. It now covers every pool
once a client has left since the oldest epoch that an unconfirmed daemon may hold. In a busy site that is usual, so a site's barrier then waits for dead PGs
of unrelated pools. Recording the pools of each departure would narrow it again.
