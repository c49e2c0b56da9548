# The example object store and its tests

Status: partly superseded by [What a barrier means, and serving without the map service](barrier.md). Commit: 4ad0057.

## Problem

The API had to be shown sufficient for a store that stays linearizable and available, in an example short enough to read.

## Decisions

- **No PG log.** One request runs at a time in a PG, so acting copies differ by at most one unacknowledged write, and any
  copy of the newest started interval is authoritative. Copies are compared by their lists of versions.
- **Ballots instead of interval identities.** A primary's ballot is the epoch in which it began to peer. No daemon needs to
  know where an interval began, which a restarted one cannot, and a gap in the callbacks simply starts peering again.
- **Leases although the daemon checks freshness.** A fresh map may be 3 s old, while a successor is active within 50 ms of a
  mark-down.
- **Faults are injected by proxies,** so the example has no test hooks. The same proxies plant bugs on the wire: they forge
  leases, or acknowledge writes that they drop.
- **The checker** uses unique values, for which linearizability of a register needs no search. A test compares it with an
  exhaustive search on 1,500 small histories.

## What was wrong at first

- Peering fetched the intervals since the last activation. For a PG that has been clean for a day, that epoch is trimmed,
  and retention covers only PGs that are not clean. An active primary now advances `started_epoch`.
- A replaced, empty disk would have counted as the answer of an interval. It now records its first boot.
- The library lacked `compute_ancestor_pg`, which a daemon needs to split a copy.
- The drain test took `acting == up` for the end of the backfill, and killed the sources before the target had been
  activated. The store rightly blocked. The test now waits for the status reports.
- `sigwaitinfo` returns after `SIGCONT`, so a paused daemon shut down.
- On two overloaded cores, a daemon reported its status before its first epoch callback had run, and exited.

## Planted bugs

Each was compiled into the daemon.

| Bug | Failed |
| --- | --- |
| Peering ignores past intervals | The recovery from one copy: data loss |
| Peering waits for an interval that never served | The same test: blocked |
| A split moves no objects | The split |
| No temporary acting set | The drain |
| No wait for the old lease; no check of its expiry | Nothing at first. Under the workload a write gets stuck at the deposed primary and blocks its reads too. A test without a pending write catches both |

## Draining

`python3 -m drain`, busy machine, 8 daemons, 32 PGs, 4,000 objects, 8 clients. The slowest request took 13 ms without a change,
and 101, 66 and 99 ms in three drains of about 5,000 requests each. A request waits for at most two consecutive batches of the
controller: the acting set, and then the confirmation in its interval.
