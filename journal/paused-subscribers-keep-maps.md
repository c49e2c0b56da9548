# Paused subscribers each keep a copy of the map

Status: open. Found by a model measuring [a host at the budget](memory-limits.md#a-host-at-the-budget).

## Symptom

With two subscribers that were paused before different compactions, a host needed 2,166 MiB instead of 1.5 GiB.

## Cause

A paused process keeps the generation that it has mapped, and the next one in its socket.

## Why no bound exists

A process may be paused in a lookup. Its map must stay valid and immutable, and lookups do no I/O. If the records are
replaced between the pauses of N processes, the host therefore holds N different maps, in any layout. The agent could
free a generation only by changing a map in use, which the files' seals forbid, or by killing its reader. Swap is the
remedy: these pages are shared memory that nothing accesses.

A store that shares unchanged records between generations would lower the usual cost, but needs another layout than the
one that libraries of 0.4 read. It was not tried.

## Test

The expected failure in `tests/integration/test_paused_subscribers.py`.
