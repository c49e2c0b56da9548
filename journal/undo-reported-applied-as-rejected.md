# A repeated `undo` reported an applied request as rejected

**Found by** a model testing `clustermapctl`. It dropped the response, and repeated the command with the printed `--request-id`.

**Cause.** The local check for later commands found the first attempt, and exited with 4. A resubmission would not have helped,
because the body depends on the time. `daemon remove --host` had a similar defect: its repetition found no daemon.

**Fix.** With `--request-id`, `undo` first reads the recorded result, and checks that its commands are this plan's. If a local
check fails, it cancels the id before it exits with 4, so a request in flight cannot be applied afterwards. A selection that has
become empty takes its ids from the recorded command.

**Cost.** As after any rejection, the next attempt needs a new request id.

**Tests.** The last three of `test_undo_exactness.py`.
