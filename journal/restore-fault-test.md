# Restores, features and peering in the fault test

Status: current. Commit: 7819ffd.

## Problem

The fault test assumed that no acknowledged command is ever discarded, so it could not include a restore. Restores,
`client.assign`, required features and peering requests had only integration tests, without load or a second fault.

## Options

| Option | Result |
| --- | --- |
| Restores as one more fault of the main run | Not built. About half of the checks would need a model of several histories, and a mistake in that model would weaken them in every run |
| A separate scenario with five checks of its own, and the eleven others that still apply | Chosen. Six restores and all corruptions take 29 to 39 s on a busy machine |
| Assignments, features and peering in the main run | Chosen, so that they meet every fault. One run had 689 decisions on an acting set, each sent beside repetitions of older ones |

Registers are overwritten within seconds, so they cannot show what a restore kept. The scenario adds records that nothing
overwrites, and computes for each snapshot the set that its chain of sources must have.

Each new corruption changes an event that the workload waits for before the faults begin, so it cannot depend on the
history. Repeating the first acting set in the last epoch was rejected: after 256 changes it could be the right one.

## What it found

The first run on separate machines had seven restores, each after a power loss, two of them with a wrong clock. The same
scenario on one machine had passed, because SIGKILL keeps the page cache.

- **`counters.bin` was never synced.** A restore with a clock 2 h ahead, 13 s of service and a power loss left a file
  without that jump. The next restore, with a correct clock, started 2 h below the epochs that the relay and the agents
  held, and they stayed stale. With a clock 2 h behind, a restore started below the previous history for the same reason.
- **An attached client went back by 623 epochs** after a power loss. Its mark named only the epoch of its attachment and
  relied on the agent's mark, which the agent never read. The main run had missed this by killing each agent before its
  readers, which then recorded their last epoch. With the opposite order it fails on one machine within 12 s.

`counters.bin` is now synced every 50 epochs, with a margin in the restore, and such a client trusts only an agent that was
confirmed since its own start. The same seven restores then passed all 16 checks.
