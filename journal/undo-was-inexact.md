# `undo` succeeded without restoring exactly its command

**Found by** a model testing commands. The last three rows came from a model that looked for the same mistake elsewhere.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A maintenance was restored as a bare `noout`, or another principal's was deleted. `history` could name the wrong principal | `maintenance.*` was not known to write a flag, and a command without effect claimed the changes of its epoch | They target the flag, and restore it. A written record belongs to a command only if it has that `version` |
| The new `owner` stayed | It was restored only for a deleted client | It is restored. If there was none, `undo` fails, because no command removes an owner |
| `mark_in_on_boot` was lost, and a split step stayed | No command restores them | `undo` fails |
| A later attribute or override was deleted | Side effects of the restoring commands were not examined | A dry run must change only the records of the undone command |
| A later command with a redacted body was ignored | It matched no record name | The changes of its epoch are used. Failing for every redacted command was rejected: each token rotation would block operators |

**Limits.** A dependent record that is created between the dry run and the commit is still deleted. A redacted batch that repeats
the undone change without effect is not noticed.

**Cost.** One more dry run.

**Tests.** `test_undo_exactness.py`.
