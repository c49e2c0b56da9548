# Making the simulation find bugs

Status: current. Commit: e4ab227.

## Problem

The first simulator reported no consensus safety violation in 46,000 seeds. That says nothing unless it would notice one, so `tests/simulation/plant_bugs.py` plants 17 bugs, one at a time, in a copy of the source.

## Steps

| Change | Effect on the planted bugs |
| --- | --- |
| Independent random faults; check that no majority lacks a chosen entry on disk | 12 of 17 caught in 2,000 seeds. It missed all three recovery bugs, and even "the longest log wins". |
| Partition a leader just after a write | Dropped without a planted-bug run: a seed had 4.7 leaders on average instead of 4.5. |
| In half the seeds, connect one bare majority after another, often in the middle of an election or commit | 15 of 17 |
| Check that no majority *could adopt* a log without the chosen entry | 16 of 17. Committing an earlier ballot's entry is caught when it happens, not only if two more elections go badly. |
| Wipe the only follower that has accepted an entry (measured together with the previous row) | Did not catch the bug that it targets, in 10,000 seeds |
| Reopen the links of a partition at different times | 17 of 17 |

The wrong guess was that many independent faults reach every state. They mostly produce outages, after which everybody catches up. Safety depends on states in which two majorities share exactly one member.

Fifteen bugs are now caught within 425 seeds. Two recovery bugs need 5,368 and 7,464, more than ctest runs, so `tests/unit/paxos/recovery_test.cc` scripts their schedules. The numbers shift with every change to the code.

## Real bugs

All five were liveness bugs. Four were found by repairing only a bare majority and leaving all other faults in place. Three are in [elections.md](elections.md) and [recovery.md](recovery.md); two were in result agreement:

- With two replicas reporting and one worker corrupt, every command was `divergent` forever, because no committed result contradicted that worker. Workers now reload their records after a divergent command.
- When a commit took longer than the result timeout, each `timeout` rejection caused the next, because replicas recompute only after the rejection is installed. The timer now starts when a command is the oldest without an installed result.

A seed takes 26 ms of CPU time. 100,000 seeds passed, with 579,000 elected leaders, 735,000 crashes, 263,000 wiped or rolled-back disks and 131,000 configuration changes.

## Review of the changes since 0.4

A model that wrote none of them reviewed the changes to `majority_loss.cc` and `random_run.cc`. They are as strict as before:

- No check, timeout, fault or probability was removed or relaxed. The new sequences start after a seed's last earlier check,
  and every new random draw follows the earlier ones.
- Seeds below 500,000 defer history at once if their recovery timeout is short. That had displaced the default delay, which the
  seeds from 500,000 on cover again. ctest runs both ranges, and the seeds from 1,000,000 on, which alone trim results.
