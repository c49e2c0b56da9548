# `undo` failed after a later command that changed nothing

**Found by** a model testing [the fix for reused names](undo-wrote-to-a-reused-id.md). Another found the second and third rows.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a `daemon.update` or `host.move` that repeated the location of a scope's only daemon, `undo` said that the scope was replaced | Each command with `host` or `rack` counted as a move | It counts if it names another location than the current one, or if its epoch shows another before it |
| On an idle cluster, such a command made `undo` exit with 2, and `history` named it as the author of a deletion | A command without effect has the current epoch, and so seemed to share its changes | The commands of an epoch exclude those whose `has_published_writes` is false |
| A `daemon.update` without effect prevented the `undo` of a `daemon.reweight` | It names the record, and so might have repeated the change | It counts only if `undo` changes that daemon's location or class, or removes it |

A model reviewing these fixes found two regressions. A batch that repeated a location and changed no daemon ended `undo` with an
`IndexError`, since the filtered list omits such an epoch. And `undo` reverted a move that a later `host.move` or `daemon.update` had
repeated, which only the second row's false conflict had prevented, and only on an idle map. A later command that sets the rack of a
daemon whose rack `undo` changes is now a conflict.

**Cost.** One read of an epoch for each command that repeats a location and changes something else. Results that release 0.4 stored lack
`has_published_writes`, so the second and third rows remain for them.

**Tests.** `test_undo_exactness.py`, from `test_command_that_repeats_a_location_does_not_replace_its_scope` to the end.
