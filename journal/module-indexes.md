# Indexes and fuel in the module

Status: current. Commit: 723764a.

## Problem

One worker applies every command in series, in a fresh instance that keeps nothing in memory. Several commands depend on records that they do not name: `pool.delete` on grants and overrides, `daemon.remove` and `host.move` on overrides, `blocklist.add` on daemon addresses, and the ratio checks on every daemon. A scan costs about 0.5 us per record, so scanning 600,000 clients would stop all commands for 0.3 s. Each command also needs a fuel limit of at least 10 times its need before its handler runs.

Figures are from `test-bin/module_bench` on the reference map. The machine was oversubscribed and times varied by up to 2 times between runs, so compare the fuel, which is deterministic.

## Decision

Index entries and counters are a function of one published record, and `Transaction::write_record` derives them, so no handler can forget one. They are in the system section and reach no subscriber. The full check recomputes them. Tokens, members and flags have none, because bootstrap, repair and restore write those without the module.

The fuel estimate counts a command's dependent records in the index, up to 300 seeks, and otherwise grants the maximum. Limits on bytes written and records read end larger requests with `limit_exceeded` long before that maximum.

## What was tried

| Change | Result by itself |
| --- | --- |
| First version: build all index keys of the old and the new value, and compare the lists | `daemon.reweight` used 3,034 fuel. **Wrong guess:** the fuel per dependent record was taken as constant. Deleting a pool of 11 clients with 256 grants each exhausted 3.6 million, so a valid command faulted. The random commands never found this; a test at every limit did |
| Derive keys only from the fields that differ, and skip unchanged counters | `daemon.reweight` 3,034 to 1,661 fuel, `daemon.fail` 3,205 to 2,051. With the invariant check of new grants only, `pool.revoke_grants` 5.0 to 3.3 million, and the fault is gone |
| Compare an override's failure domains as strings | `memcmp` cost one unit per byte: 164,000 fuel for 32 daemons with 128-byte names, 13% of the limit. They are now compared by hash, as in placement |
| `/v1/daemons?rack=` from the rack index | 768,000 to 141,000 fuel |
| One summary record per host and device class. `/v1/placement` ranks hosts by their summaries and loads only the selected ones | Three alternating runs: placement 2.1, 2.1, 2.6 ms to 0.48, 0.50, 0.45 ms; `/v1/topology` 2.6, 2.9, 3.2 ms to 0.29, 0.30, 0.28 ms. **Cost:** one more system write per daemon command, 1,680 to 1,929 fuel for `daemon.reweight`. Kept, because tools call placement in loops. The scanning version is in commit 1326d66 |

A profile of `daemon.reweight` was otherwise flat: the JSON lexer took 15% of guest time, the allocator 13% and hexadecimal encoding of the token key 9%. A hand-written JSON parser was therefore not built.

## Deleting a pool with many grants

Rewriting 60,000 clients exceeds the 4 MiB write set, and every subscriber would receive it in one epoch. Leaving the grants would be harmless, since pool ids are never reused, but every reader would have to skip them for ever. `pool.delete` therefore takes at most 5,000 grants, and `pool.revoke_grants` removes that many per command (60 to 120 ms).

## Left as it is

- `/v1/daemons?up=false` scans all daemons: 2 ms, and 22 to 44 ms at 10 times the size.
- A dry run that changes placement computes it twice for a bounded sample of PGs: about 0.2 s at either size. On the reference map its count is an estimate.
- The full check before an upgrade takes 0.3 s, and about 3 s and 29% of the maximum fuel at 10 times the size. Commands wait for it.
