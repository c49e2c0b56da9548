# A budget for the map

## Problem

A 120 KB batch of 48 grants with 256 pools writes 12,336 records, and nothing refused it. Under a memory limit all five
replicas then crash-looped at every start.

## Where the size is kept

| Option | Result |
| --- | --- |
| Counters in the module's `Totals` | A defective module passes the limit. Not built |
| A usage record that the host rewrites with each command | One more write per command, and wrong after a repair, a restore or a rollback to a host that ignores it. Not built |
| The record set counts its records and bytes, and the speculative layer adds its difference | A function of the records, so equal on all replicas and never stale. Chosen |

Only the limits are a record. A command is refused if a count ends above the limit *and* above its previous value, which is
all that a map over its budget needs in order to shrink.

The first design put the reserves directly above the budget. A map that an earlier release had filled beyond them would
then have refused every fence from its finalization on. The record therefore also holds the size at which it was written,
and the reserves start at the greater of the two. Liveness has a second reserve, because fences can fill the first.

The default was guessed from 2.55 million records for ten times the reference map. Indexes that were added at the same
time made that 2.70 million, so the warning moved from 75% to 80%. A test keeps the two apart.

## Measurements

`python3 -m limits restart`, five members on one busy machine (load average 25 to 45), one run each. 121 commands were
unresolved: the longest loop and four windows of worker crashes.

| Fill | Records; bytes | Peak PSS of a member | First write after the restart |
| --- | --- | --: | --: |
| Wide grants, with a copy of the map in every process (load average 150) | 3.49 million; 310 MiB | 3,795 MiB | 19.4 s |
| Wide grants, shared store | The same | 817 MiB | 7.7 s |
| Fences, reserve included | 3.72 million; 322 MiB | 767 MiB | 5.6 s |
| Clients, and an unresolved finalization that adds an index | 2.96 million; 320 MiB | 943 MiB | 10.1 s |

A full blocklist exposed the controller, which scanned all of it each second and built a command for every expired entry.
It now scans 100,000 entries a second.
