# The check of the writes ignored the rest of the map

**Found by** a model that read `docs/poison.md` against the brief. It is the rest of
[committed-record-failed-native-code.md](committed-record-failed-native-code.md).

**How it showed.** In the test build, these were `applied`: a pool and a daemon, from two commands, whose placement aborts; the
removal of a daemon on which the update of the indexes aborts; a `repair --put` of a record with a stray write in the replica; and
a finalization whose new index fails in every snapshot.

**Cause.** The check ran on a map of only the command's puts, and only for ordinary commands.

**Fix.** The executor keeps the canary's indexes of its speculative map, and updates them with each result. It then formats the
changes, admits the written identities and places a sample of PGs against that map (`src/sandbox/write_check_runner.cc`). A repair
that puts a record, a preparation, and each step of an activation are checked too. No message or record changes.

The earlier objection was that a bad committed record would fail every command, its own deletion too. A command is rejected only at
its second fault, so the second executor first runs the same code on the previous map and on the replaced records. If that fails,
or if the first indexing does, it reports no fault. It instead suspends this part of the check for 10 s, through a page that it
shares with its successors. A repair that only deletes stays unchecked, so that every record can be deleted.

**Cost.** It is on the commit path. CPU time of the executor for one command in ms, one run each at a load average of 50 to 110:

| | 4,000 daemons, before | Now | 100,000 hosts of very unequal weights, 950 pools, 200,000 fenced addresses, before | Now |
| --- | --: | --: | --: | --: |
| A fence | 0.52 | 0.44 | 0.39 | 0.34 |
| A reweight | 0.58 | 0.66 | 0.51 | 5.0 |
| A new erasure pool | 0.55 | 0.76 | 0.51 | 13 |
| A pool with a new device class | 0.64 | 1.3 | 31 | 46 |
| A fence for which the map is indexed again | 0.35 | 1.8 | 0.36 | 66 |

`bench/run throughput` fell from 6,335 to 2,661 commands/s (4c29a8a against b71e474, medians of three runs of 8 s on an otherwise idle
machine). It was not profiled.

No fuel limit counts that time. The last row applies to a new executor, and after skipped or discarded commands.

**What remains.**

- A bug that needs a process's state, or several commands' records in a step that reads the whole map: a snapshot, the controller's
  scan, the list of relays, or indexing from the start. The last row shows what only one of those would add to every command.
- A placement outside the sample. By the second row, 200,000 PGs would take about 0.3 s for each change of a daemon, in the executor
  or in the canary, and fences would wait behind it.
- The code of past intervals, and a bug that only a library of another release has. No member runs those.
- The controller repeats a rejected command, such as the mark-down of a daemon that triggers a bug, and each repetition ends two
  executors. Its other commands are separate, and apply.

**Tests.** In `test_write_check.py`, from `test_a_placement_that_fails_after_two_commands_rejects_the_second` to
`test_a_map_that_fails_without_a_command_does_not_reject_it`. The expected failures there show what remains.
