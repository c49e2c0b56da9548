# Fuel and call depth

Status: current. Commit: b182bea.

An endless loop must end at the same instruction on every replica and in both engines. A CPU timer cannot do that, and on a
starved machine a wall-clock timer would reject valid commands.

| Option | Result |
| --- | --- |
| A CPU timer in a forked process | 16-20 ms per endless loop, and not deterministic |
| Binaryen's `--log-execution`: a host call per function and loop | Deterministic. 0.8-1.0 ms per 200,000 units, or 4-5 ns per unit |
| Our own pass over wabt's IR, which decrements a global inline | Deterministic. 0.9 s per 2 billion units in an empty loop, or 0.45 ns per unit. Chosen; it also removes Binaryen from the build |

The accounting is part of the WebAssembly, so the module's hash covers it and no engine counts for itself.

The prototype disabled bulk memory instructions so that `memcpy` was a loop and consumed fuel. The pass charges them one unit
per 16 bytes instead, so both engines use the host's `memcpy`.

## Call depth

The engines have different limits, and first disagreed on unbounded recursion: fuel 1,463 against 3,737. The prototype
made every frame use a 16 KiB stack in linear memory, through `-fstack-protector-all`, so that this stack overflowed first.
That does not extend to a stack of useful size. The pass now counts depth, to a limit below both engines' own. Each function
keeps its depth in a local and stores it before a call, so returns and leaf functions need no code.

The same pass stores the index of the current function, for the fault report. Unwinding the native stack would differ
between engines. Only functions of the namespace `clustermap` store it; otherwise every exception would name `__cxa_throw`.

## Host calls

A seek is charged for the tombstones of the same command that it skips, and never for those of earlier, uninstalled
commands: how many of those exist depends on timing. The first seek had no prefix, so after a cascading deletion each seek in
an empty range walked every later tombstone, and a valid batch could exhaust the largest limit.

## Agreement

`CLUSTERMAP_ENGINE_COMMAND_COUNT=100000 engines_test` compares whole results, with fuel, function and detail. It found no
difference in 34,661 applied commands, 56,606 errors and 8,733 faults of ten kinds, nor in the admissions, dry runs and queries
between them.

## What fuel does not give

A limit must be ten times the worst valid need, so a large command's endless loop is expensive: 0.2 ms for one command,
120 ms for a batch of 1,000, 0.9 s for the deletion of a pool with 1,000 grants. The log waits meanwhile. The gateway therefore
charges a principal's fault allowance by the fuel limit.

## Prices of `host_v2`

A loop over a host call with the largest limit stopped all writes for 90 s. The 0.45 ns per unit above is an empty loop; handlers took
4 to 8 ns per unit at the old prices, and 29 ns where they mostly wrote. The new prices aim at the same time per unit for a
host call as for handler code.

| Busy machine | Time | Units before | Units now |
| --- | --: | --: | --: |
| `client.grant` | 5 to 9 us | 1,515 | 3,018 |
| `pool.revoke_grants` of 5,000 | 30 to 84 ms | 2.9 million | 8.7 million |

The largest limit of a command fell from 2 billion to 100 million, so that a fence behind it waits well under a second. The
largest valid commands need 50 million, so the tenfold margin cannot hold at that limit. Instead the module reads its fuel and
stops with `limit_exceeded` at 60%, or at 75% in the checks of its writes. A first threshold of 50% rejected a batch that
creates all 500 tokens.

A seek still pays nothing for the tombstones of earlier, uninstalled commands, so a loop over one seek could walk thousands
each time. The write layer now remembers the empty ranges that it has walked.
