# Trials copy no fences, and a reader keeps no replaced confirmation

Status: current. Amends [trials-in-a-helper-program.md](trials-in-a-helper-program.md).

## A trial copied the blocklist

A reader that lost its agent grew from 1 MB to 90 MB of private memory at 66 MiB of fences. Its first direct epoch
rebuilds the indexes, so the trial's request held every fence, and the helper kept another copy.

| Option | Result |
| --- | --- |
| Stream the snapshot | Leaves one copy in each reader's helper |
| Index no fence of an instance | Changes which records the canary holds an epoch for |
| **Try the fences of instances as independent snapshots of 1,024 records** | Chosen. Reader and helper each stay below 16 MiB |

The indexes derive nothing from those records, so the helper need not keep them. It still keeps the fences of addresses
and those that later deltas add, and a trial of past epochs still sends all fences.

## Some readers stayed fresh after their agent lost every relay

In an outage of 2 s, 7 of 64 subscribers never turned stale, although 30 of them read one store. `MapSource` kept the
confirmation time of a replaced reader as a lower bound, and a subscriber replaces its reader for each generation and
whenever a ping improves its clock offset. The report shows no such generation, but a handshake that takes over 50 ms
causes a ping, which fits a loaded machine. The claim was within the 3 s bound, but readers of one store disagreed.

Now only a closed origin returns its last confirmation, for the threads that still use it. Resetting the bound after
the replacement would have shown those threads a stale map for a moment. From the kill of the only member until a reader
that had just changed its generation was stale: 2.69 to 2.84 s with release 0.5, and under 0.01 s now, in three runs each.

The first guess, that a change since 0.5 had lost a staleness event, was wrong: 0.5 has the same code.
