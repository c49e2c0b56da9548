# How long a finalization delays fences

Status: current. Commit: 07d8ad4.

## Problem

Commands wait while the new module migrates and checks every record ([migration.md](migration.md)). With 100,000 clients
no fence was applied for over 2 s. The target is 250 ms, and **it is not met**.

`python3 -m limits finalization` in `bench/` reports the longest interval between two applied fences. It runs five members
on one machine, with 100,000 clients of two grants each. `clustermapd-next` adds an index of 100,000 entries;
`--new-program clustermapd-faults` is another module with the same format. These are medians and ranges of four
alternating runs on an idle machine of 32 cores, in ms:

| Upgrade | Before | After | CPU of the leader's worker |
| --- | --- | --- | --- |
| Adds an index | 2,126 (2,101 to 2,189) | 1,226 (1,196 to 1,307) | 1,649 to 814 |
| Same format | 444 (421 to 456) | 324 (309 to 334) | 376 to 224 |

## What was tried

The guess was that the module is slow. It had 11% of the workers' samples. Most of the rest was the host's search for
keys: each seek and lookup went through the step's writes, the staged writes, the speculative writes and the record tree.
The single changes were compared on a busy machine, where equal runs differ by 20% or more.

| Change | Effect |
| --- | --- |
| Read a scan ahead in batches, skip a write layer whose key range excludes the key, and hash the staged keys | The worker's CPU time fell from 1.9 to 2.3 s to 1.05 s. Kept, without the hash table |
| A cursor in each layer in place of that hash table | 1.1 s: no measurable change. Kept, because it needs no memory for each key |
| The module scans with two stack buffers, not a string for each key | 237 to 305 ms against 188 to 316 ms for the same format. Dropped |

Only the host changed. Results, fuel and the module's hash are the same, so members of either kind agree.

## Why the target is missed

A profile of the upgrade that adds an index, after the change, on the busy machine, where it took 1.7 s:

| Phase | ms |
| --- | --- |
| The worker runs all steps and the check | 650 |
| The first result, of 2 MiB, is agreed on, installed and sealed | 350 |
| Two `upgrade.migrate` commands compute the remaining steps again | 450 |
| Their results are agreed on, installed and sealed | 250 |

The module's own code takes 250 ms of that, and each replica's main thread 500 ms to store 100,000 new entries. Either
alone uses up the target, so no cheaper pass reaches it. Without a new index the module takes 140 ms, in a flat profile
(no function has over 12%), the host's lookups most of another 150 ms, and the command and its result about 70 ms.

## The design that would reach it

The work must precede the switch. This was not built, because it changes the replicated state and needs its own fault
tests.

1. A `prepare` command records the incoming module and a cursor. From then on, the host adds the key of each written
   record, with its first previous value, to a replicated set of changed keys.
2. The leader interleaves steps of about 10 ms with other commands. They check records, and write converted records and
   derived ones under a shadow prefix that the active module never reads. A failure or a cancellation deletes that prefix,
   so the old module stays active on an unchanged map. Each step is an ordinary command, so restarts and interpreting
   members need nothing new.
3. Further steps drain the changed keys, through the `derive_change` and `check_change` that commands use.
4. When few remain, one command drains them and switches the module. Derived records need a generation in their prefix,
   so that the switch copies none of them. Converted published records must still be written by the switch, because
   subscribers see them.

Fences would then wait for one step, whatever the size of the map, unless a release converts many published records.

A smaller alternative is to keep the later steps' results in the worker's memory, which would save the 450 ms. A member
that restarts would compute them under another command index and time, and no rule of the host interface keeps a module
from using those, so the results could differ.
