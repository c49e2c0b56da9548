# Namespaces: each attachment is stored twice, and the new writer waits

Status: current. [Namespaces](../docs/namespaces.md) describes the result.

## Problem

Access was per pool, so one tenant's VM overwrote another's object, and nothing gave a volume to exactly one VM.

## Where an attachment is stored

| Option | For | Against |
| --- | --- | --- |
| Only in the namespace's record | One copy | A second cold lookup for each request. A relay would have to decode every namespace to find the filtered hosts that need it, and those would learn the other clients' names. Barriers would need a second history |
| Also under a key for each client and namespace | No limit for each client | 500,000 more records, and the second lookup and history remain |
| **Also in the client's record** | Filters, barriers, token scopes, the pool's index, guards and `undo` already work on that record, and need only `list_client_pools()` | A limit of 128 each, so that a revocation's writes (2.7 MB at most) fit one request. Each request verifies the whole record |

Only the last was built. The invariants compare both copies after each command.

## Who holds the new writer back

| Option | Why not |
| --- | --- |
| A second command activates the attachment after the barrier | Two commits, and a new writer that must wait for the second epoch too |
| Each daemon refuses the new writer for 3 s | No time bounds a daemon that serves by peering, and every handover would stall that long |
| **The control plane starts it after the barrier** | A control plane that skips the wait gets only the order for each object |

A daemon written for 0.5 runs on this library, and would have declared the feature while it ignored namespaces. So the program declares it.

Two instances of one client were two writers. Refusing a second instance would forbid live migration, and an instance id in the
attachment would need a rewrite of every volume at each start. The client's record names one writing instance instead. Refusing an exclusive
attachment to a client without an assignment was rejected: such a client counts as one writer.

## The time of an authorization

`namespaces-benchmark`: 250,000 clients, 500,000 namespaces, 10,000 fences, UUIDs, in shared memory. Mean µs of CPU time, over three runs side
by side, at a load of 130 to 155 on 32 cores.

| Variant | Zipf clients | Uniform clients |
| --- | --- | --- |
| `authorize_client` with the attachments | 2.7 to 3.0 | 3.8 to 4.0 |
| **With the changes below** | 2.0 to 2.4 | 2.9 to 3.2 |
| Those, and the fences looked up during a prefetch of the client's record (dropped) | 2.4 to 2.7 | 2.7 to 3.3 |

In one run at a load of 150, prefetching a found record's remaining lines, decoding base64 by groups and copying a key's parts at once took
uniform requests from 4.15 to 3.44. Not building an error for each `IP:PORT`, and not encoding each key to test its order, took them to 3.09.

The guess that the client's cache miss dominates was wrong: the overlap saved no more than its second descent cost. Two thirds of the time
are five descents of the tree, of which four look for fences. A filter of the fences in the shared index would remove those, but changes a
layout that agents and libraries of two releases share.

## The size of a cell

`python3 -m limits volumes`, one member at a load of 50: 250,000 assigned clients with two namespaces each, all named by UUIDs, take
1,250,016 records and 269 MiB. That is 84% of the default budget, so health shows `budget_low`. The member used 656 MiB. Creating them took 58 s, and
the controller removed them in 138 s after a forced `pool.delete`. A handover without daemons took 6 ms at the median.
