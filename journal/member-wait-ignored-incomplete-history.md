# `member wait` ignored `history_incomplete`

**Found by** a model reading the code.

**Symptom.** It succeeded while a member was still downloading history, so a rolling rollback could start 0.4 on a store
that 0.4 refuses.

**Cause.** It checked only the vote, the quorum and the count of connections.

**Fix.** It also waits for the end of a member's `history_incomplete`, `relay_unreachable` and `relay_stale`. It ignores the
last during `feed_held`, which an upgrade may have to end.

**Cost.** After a long absence, it waits for the whole download.

**Test.** `test_clustermapctl_failover.py`: `test_member_wait_fails_while_a_member_has_a_blocking_warning`.
