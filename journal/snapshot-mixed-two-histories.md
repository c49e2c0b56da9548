# A snapshot download mixed two histories

Found by a model testing catch-up.

**Symptom.** An empty member began a snapshot from a member that had missed a restore, and finished it from the restored one.
It then voted and led with commands of both histories. A read of the audit trail restarted its replica.

**Cause.** A receiver continues after its last row with any sender. The sender compares the receiver's chain hash, but an empty
store has none.

**Fix.** Each chunk has its sender's `restored_pool_id`, which every restore changes. An empty store records the first one
before its rows. On another one, the member [starts again](empty-members-adopted-an-abandoned-history.md) with a new store.
Restarting only the download would keep the other history's archived request ids. An empty member also changes at once to a
sender with a later ballot, so that it does not first download the whole abandoned history.

A sender of release 0.4 sends no such value. If its [ballot shows a restore](old-sender-change-restarts-download.md), only it may continue.

**Cost.** After an election, an empty member may download the records again. It keeps the history rows, unless either sender runs
0.4 after a restore. It then starts again, and the renamed copy uses disk space.

**Test.** `test_empty_member_discards_a_partial_snapshot_of_the_old_history` in `tests/integration/test_missed_restore.py`.
`test_previous_release_known_issues.py` repeats it with a sender of 0.4.
