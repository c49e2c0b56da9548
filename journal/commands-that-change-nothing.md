# Commands that change nothing, and records that are absent twice

Status: current. Commit: e6d058a.

**Problem.** Every write set a new version, so a reconciler made epochs and failed concurrent fences that had `if_version`.

**Choice.** The transaction compares the encoded record, less its version, with the stored one. A test in each handler would
have missed the next command. A comparison in the host would have changed the results of earlier modules in a mixed cluster.
A batch that returns a record to its initial content writes the initial bytes back, and the host already drops such a write.

**What it broke.** `undo` relied on a repeated fence having a new version. It now reads the audit trail after the command,
which also shows a grant and a second revocation, where `if_version` 0 matches both absences. That read is outside the log, so
the removal of a client, an agent or a relay stores its index under one of 64 hashes, and the module checks it at apply. One
index for all removals would starve `undo` under the normal load, and a tombstone for each name is unbounded.

Several tests made epochs by setting one flag repeatedly.
