# The file of `--remove-keys` failed to import, or revived keys (S48)

**Found by.** Models testing restores and the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The import failed after a `host.move` | The file repeated the agent's stored rack | It has the rack of the host's daemons |
| A second restore's file brought back removed agents and relays | A run appends, so that it can resume, and the file did not name its restore | `FILE.generation` does. Another restore's file is renamed, since it may be the only copy of its keys |
| `undo` of a restore succeeded, and only unset `pause` | The restore's other changes have no earlier epoch to compare | `undo` refuses it |

A command file has no comments, and a removed agent leaves no record, so no stored fact tells a resumed run from a second restore.

**Cost.** One more small file.

**Test.** The last three tests of `tests/integration/restore/test_restoring_state.py`.
