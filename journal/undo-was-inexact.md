# `undo` succeeded without restoring exactly its command

**Found by** a model testing commands. Most rows came from models that looked for the same mistake elsewhere.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A maintenance was restored as a bare `noout`, or another principal's was deleted. `history` could name the wrong principal | `maintenance.*` was not known to write a flag, and a command without effect claimed the changes of its epoch | They target the flag, and restore it. A written record belongs to a command only if it has that `version` |
| The new `owner` stayed | It was restored only for a deleted client | It is restored. If there was none, `undo` fails, because no command removes an owner |
| `mark_in_on_boot` was lost, and a split step stayed | No command restores them | `undo` fails |
| A later attribute or override was deleted | Side effects of the restoring commands were not examined | A dry run must change only the records of the undone command |
| A later command with a redacted body was ignored | It matched no record name | The changes of its epoch are used. Failing for every redacted command was rejected: each token rotation would block operators |
| A dependent record that was created after that dry run was deleted | Nothing tied the dry run to the commit | The batch has `if_changes_hash`, a hash of the keys that the dry run wrote, which the module checks at apply |
| A redacted batch that repeated the change was missed | Its epoch shows no change | The audit trail lists the batch's other commands as `unredacted_commands` |
| A grant was restored on another pool, which took the name during the prompt | Commands name pools | The pools' ids are compared before the plan and after the dry run, and the hash covers the ids in grants |
| `--force` on a batch that created a pool also deleted a daemon's later records | It skipped the dry run | It permits only what the pool's deletion changes |

**Before the finalization.** The module of release 0.4 has no `if_changes_hash`, and its `if_version` cannot assert the
absence of an unknown attribute. The tool therefore sends the last log index that it has checked, and the leader refuses the
command if a later one may have changed a dependency (`order_conditions.h`). The tool then repeats its checks. A leader or a
gateway of 0.4 has no such check. The tool therefore turns to an upgraded voter, even with `--member`. That member forwards no such
command to a leader of another release, and submits a leader transfer to itself instead. If no upgraded voter is reachable, only
code of 0.4 orders the command, so no later release can add a check.

**Why the tool cannot replace that check.** A model looked for a condition that 0.4 enforces, and tried each on a cluster of 0.4.
A write takes no parameter but `dry_run`, and a batch no `if_version`, so nothing ties a command to an epoch. What remains is
the `if_version` or `if_not_removed_after` of the one record that a command names, and the request ids of one principal.

- `undo` of `daemon.create` needs "no override names this daemon". `override.set` changes the version of neither the daemon, its
  host nor the pool, and `daemon.remove` with the earlier version deleted the override. A batch can test 1,000 overrides, and a pool
  has up to 1,048,576. Restoring the record afterwards is a second command, before which the tool can be killed.
- A delayed `flag.set` of an import arrives after another principal has repeated it and an operator has unset the flag. The
  records then equal those for which it was sent, so no condition on them rejects it. Only an added marker record could. Every
  subscriber would receive it, an `enroller` can write none, and a file's own batch of 1,000 commands has no room for its test.

The only other choice is to refuse these commands on every cluster of 0.4, although a conflict is the exception.

**Cost.** A change of leader during the upgrade. One more dry run, and two reads of the pools. Before the finalization, `undo` fails after 30 s of conflicts. From
the first such command on, that leader makes eleven substring searches in each command.

**Tests.** `test_undo_exactness.py`, and `test_previous_release_known_issues.py`, where a cluster of only 0.4 is an expected failure.
