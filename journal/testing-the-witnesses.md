# Testing the witnesses

Status: current. A model that had not written the code tested `docs/liveness.md` and rule 11 of `docs/serving.md`.

## What the random partitions did not cover

Each of the 10,000 seeds makes one cut, with heartbeats every 500 ms and one leader, and most end after 13 or 20 s, before
any witness is replaced. Their oracle takes the majority from the witnesses that the code selected. Every daemon holds the
newest map, and the module's guards are absent. The findings are all outside of that model.

## Findings

| Trigger | Effect | Broken rule | Fix |
| --- | --- | --- | --- |
| No majority of the witnesses is left, and half of the rest fails before a replacement. Renaming racks in two steps does the same | Every healthy daemon went down, as far as the guard allows. 13 of 400 seeds of successive failures, and real programs | A mask is evidence only if it is bracketed. The bracket began when the daemon lost its majority, so its own earlier masks outranked it | The bracket begins with the first mask that the other side outranks |
| Racks of 1, 1 and 7 daemons. An acting set is cut off and marked lost | The example store accepted a fenced write after a successful barrier | The lease needs two of three daemons of a witness. The code accepted one of one | It needs two, so with disjoint witnesses no three daemons have a lease |
| A new leader or a change of the witnesses, while the majority's notices are 2 s late | Isolated daemons booted and went down again: 3 of 500 seeds with a leader change, at least 13 of 500 that ran for 160 s | A boot waits until its mask is judged. That took 3 s, before the other side's masks had arrived | It takes a mask's lifetime of 6 s |

Restarting the bracket at every change of a mask would have been shorter. It was not built, because the mask of an isolated
daemon shrinks in several steps, each of which would delay its mark-down.

## What held

With 500 seeds each: heartbeats every second; every other rack without proofs, where no daemon of the majority went down;
and, after the fixes, 160 s of partition. On real programs: the example store's lease without quorum and across two changes
of the witnesses, and reports through agents of release 0.5 before and after the finalization.

## Limits that remain

- With a leader change during the partition, 11 of 500 seeds took 10.2 to 11.9 s, because the new leader collects masks anew.
- If no daemon sends proofs, isolated hosts in a majority of the racks mark a healthy daemon down: 3 of 500 seeds. That is the rule.

Not tried: one-way links, sites on real programs, and daemons whose map lags in a majority of the witnesses while their
notices still arrive. The example store counts their answers as none, so its current daemons would lose the majority.
