# Below the TCP floor: shared memory

Status: superseded by [What an agent costs, and 2,200 of them on one machine](host-agent.md). Commit: 4e86809.

## Problem

Four fifths of a relay's time is the kernel's TCP path. A relay on a hypervisor could feed its VMs without it.

## Prototype

Commit 6535129, with `CLUSTERMAP_SHARED_MEMORY=1`. A subscriber authenticates over TLS as usual and offers a buffer
and an eventfd, and the relay copies its frames there. Each subscriber has its own buffer, so a fenced one gets its
disconnect and nothing more. One ring for all would save the copies, but a mapping cannot be revoked.

The cheaper writes were spent on intervals of 25 ms for clients and 10 ms for daemons. All simulator checks passed.

| Transport | Subscribers | p50, ms | p99, ms | Fence p99, ms | Relay cores |
| --- | --- | --- | --- | --- | --- |
| TLS | 64,000 | 113 | 129 | 53 | 10.8 |
| Shared memory | 64,000 | 37 | 69 | 44 | 8.9 |
| TLS, shared machine | 16,000 | 122, 121, 111 | 168, 164, 118 | 60, 55, 41 | 2.7, 2.8, 2.7 |
| Shared memory, shared machine | 16,000 | 36, 36, 42 | 47, 42, 70 | 22, 23, 30 | 2.4, 2.4, 2.6 |

A write costs about 3.3 us instead of 13.5, and p99 is below plain TCP's 106-126 ms. Steal was below 0.15 cores, except
0.87 in the run at 70 ms. As in the TCP runs, subscribers share processes, so no write wakes a process of its own.

## Why it is not shipped

- Every hypervisor would hold a relay certificate, which can speak for any daemon, and would be fed by a replica.
  It needs an unprivileged relay that is fed by another relay.
- The prototype trusts the subscriber's descriptors, carries no snapshots, and closes a reader that is 256 KiB behind.
