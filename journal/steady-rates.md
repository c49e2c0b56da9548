# A burst slows only its own flow, and no single path slows any

Status: current. It supersedes `slow-rack-turns-stale.md`.

## Problems

1. **One slow member limited all writers.** It feeds a fifth of the daemons of every rack, so ignoring the worst rack did not
   help. With a round trip of 120 ms the delay never fell to the target of 100 ms, and 70% of the writes were refused.
2. **A cell's normal load counted as bulk.** Only 300 of its 1,000 commands/s were guaranteed. The rest shared one balance
   with every burst, so it waited while a batch's debt was paid, and fell to 25/s whenever the delay rose for any reason.
   Such commands wait before the commit, which looks like a full log. `commit-window.md` covers that other cause.

## The delay

| Option | Result |
| --- | --- |
| The leader learns each path's minimum from the reports | Not built. A report lists a probe's age while it grows from 20 ms, and nothing between probes, so the minimum is always low |
| **The relay subtracts the kernel's minimum round trip** | Chosen. It includes no queue and no CPU time, but follows a rise only after minutes |
| Also ignore the worst member, besides the worst rack | 12 daemons leave too few samples: the worst lag at the fleet's capacity rose from 70 to 98 ms, and with a fleet short of CPU from 756 to 1,004 ms |
| **Ignore it in place of the worst rack** | Chosen: 80 and 996 ms. A cut by the whole overshoot at the end of slow start gives 936 ms |

In the simulation a member whose round trip rises to 120 ms left a burst of 3,000 changes/s 437 without that rule, and all
with it. On real programs, with 200 commands/s of 500 bytes, all 2,400 were applied; their p99 was 31 ms, against 28 ms
before the delay, and health showed `slow_delivery` (one run).

The second loop, which slowed all writers for one slow rack, is deleted: one rack must not limit the others. **Such a rack's
daemons now turn stale during a burst that they cannot apply,** and health names the rack. That loop had also cut the rate
quickly when all racks were slow, so the remaining one now does that above 150 ms.

## The rates

| Option | Result |
| --- | --- |
| Guarantee 1,500 changes/s | Not built. A fleet that applies 800 would turn stale |
| Learn one guaranteed rate for all flows | Not built. A burst would get it too |
| **Separate balances for small and large commands, and a learned steady rate for each flow** | Chosen |

The feed's simulation, with a flow of 1,000 changes/s. It is deterministic, so each figure is one run.

| The flow's longest wait, ms | Separate balances alone | With steady rates |
| --- | --: | --: |
| Beside batches of 1,000, in a fleet that applies 4,000/s | 115 | 25 |
| While every host takes 120 ms longer for 3 s | 1,404 | 1 |

The price shows when a fleet loses half of the capacity that a steady flow needs: its worst lag is 1,750 ms instead of 464.
A decay of the steady rates five times slower gave 4,034 ms, and so stale daemons.
