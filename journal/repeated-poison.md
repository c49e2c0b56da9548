# A poison body that is sent again

Status: replaced by [repeated-poison-was-refused-forever.md](repeated-poison-was-refused-forever.md). Commit: 63630d0.

One token sends 34 valid commands a second, and 6 copies of one that exhausts memory at apply. Five members, 15 s, one run
each:

| | Valid commands refused, of 510 | Poison executed, of 90 |
| --- | --: | --: |
| 0.2: fault tokens only | 301 | 44 |
| 0.3: a rate for each body, then a minute's refusal | 0 | 6 |
| Now | 0 | 1 |

The module is deterministic, so the leader refuses a body after one costly fault, until its input may differ. "The map has
changed" is always true under load, so the rule uses the published records in the fault's reproducer. That omits absent keys
and system records, for which a delay is the fallback. A digest of each dry run's reads would be exact, but would cost every
valid command, and was not built. An ordinary trap costs no more than a valid command, and is still executed. The table is
not replicated, so a new leader executes a body once more.

## What went wrong

- The first version (edb9949) treated a worker crash and a divergence alike. In 8 of 10,000 seeds of the consensus
  simulation, corrupt workers made a valid command divergent, and it was then refused for a minute. For a fence that is an
  outage. Those two kinds now wait 1 s, doubling up to a minute, and need no change of the map.
- The reference workload and the floods repeated their bodies, so they would have stopped executing poison and looked faster.
  Each of their bodies is now unique.
