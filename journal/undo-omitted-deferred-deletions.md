# S15: `undo` omitted deferred deletions, and took a restore for a flag

**Found by** models testing the operator's tools.

**Symptom.** The undo of a `rack move` restored 94 of 192 overrides, and that of a restore only unset `pause`. Both exited with 0.

**Cause.** It read only the command's epoch, but the controller's `pool.clean_up` continues the deletions. A list named the irreversible
commands, so every other counted as reversible.

**Fix.** It follows the pool's cleanup record from the command to its deletion, and restores what those epochs deleted. It refuses if another
command shares the cleanup. It accepts only the commands that the module declares. It also skipped its check for the records that a
truncated preview omits, and now previews their commands again.

**Cost.** It may wait 60 s for the cleanup.

**Test.** `test_undo_large_changes.py`.
