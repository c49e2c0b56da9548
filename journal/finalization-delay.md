# How long a finalization delays fences

Status: current. Commit: 2875955.

## Problem

Commands waited while the new module migrated and checked every record ([migration.md](migration.md)). With 100,000 clients
no fence was applied for over 2 s. The target is 250 ms. A faster pass (07d8ad4) missed it, and
[a preparation](#the-preparation) meets it.

`python3 -m limits finalization` in `bench/` reports the longest interval between two applied fences. It runs five members
on one machine, with 100,000 clients of two grants each. `clustermapd-next` adds an index of 100,000 entries;
`--new-program clustermapd-faults` is another module with the same format. For the faster pass, these are medians and ranges of four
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

## Why a faster pass missed the target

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

## The preparation

The work must precede the switch. These were compared by argument, and only the last was built.

| Option | Problem |
| --- | --- |
| Keep the later steps' results in the worker's memory | Saves only 450 ms, and a member that restarts would compute them under another command index and time |
| Steps write under a shadow prefix, and drain a replicated set of changed keys | Every derived key needs a generation, or the switch copies it. The set is unbounded, and writers can outrun the drain |
| Let only fences pass during the migration | A revocation changes index entries, so it needs the same tracking |
| **Steps write only new indexes, and the incoming module sees each command's writes at once** | Each command runs two modules for about a second |

The leader holds the finalization, and logs steps of about 10 ms between other commands. They count the index entries,
check the access section and the overrides, and write the indexes that the new format adds. Those have their own prefix,
which the active module never reads and the host can delete without any module. After each command, the host passes its
keys and previous values to the incoming module, which updates the part behind the cursor in the same result. So there is
nothing to drain, and the switch is the ordinary activation, started from that cursor.

**A preparation has no errors of its own.** A trap, a failed check, a conversion, a repair of an existing index or a full
budget abandons it, and the activation does everything as before. Faults, their bundles and rollbacks are therefore unchanged,
and so is their delay. A release that converts every client would need the shadow prefix.

The danger is a member that returns to an earlier binary, which computes results without the tracking. If the tracking
depended on the stored state, two such members could outvote it unnoticed, and a leftover record would make mixed releases
diverge on every command of the next upgrade. So the leader marks each tracked command in the log, refuses the finalization as
soon as a member is unreachable or offers another module, and proposes the switch only when all marked commands have
results. A new leader never continues a preparation. It discards it once all members offer one module.

Three alternating runs with 70224e0, on a busy machine of 32 cores, in ms:

| Upgrade | No fence, before | After | Whole finalization, after |
| --- | --- | --- | --- |
| Adds an index | 1,516, 1,585, 1,523 | **105, 89, 92** | 1,595, 1,132, 1,139 |
| From ad3a4a8 | 384, 387, 360 | **84, 108, 74** | 479, 512, 483 |

In single runs that add the index, 750,000 clients had 105 ms, of 7.6 s in all. The reference map with 100,000 clients had
145 ms: the switch still rebuilds the daemons' totals and summaries, so it grows with their number.

**Wrong guess:** that the leader's handler of results sees their writes in the store. It runs before they are installed, so
the first version abandoned every preparation, and the fallback hid that from all but the benchmark. A test now requires
that a new index needs no `upgrade.migrate` command.
