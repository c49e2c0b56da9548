# An inactive PG cleared its pool's quota flag

Found by a model testing the storage guards.

**Symptom.** A PG waited for its stopped daemons, and its new, empty primary reported 0 bytes. The pool lost `full` with
10,000 bytes stored and a quota of 9,000, and accepted a write.

**Cause.** Only the size of an unreported PG counted as unknown.

**Fix.** So does that of an inactive PG.

**Cost.** Deletions do not clear the flag while a PG is inactive. A higher quota does.

**Test.** `test_inactive_pg_keeps_its_pool_full` in `test_guard_copies.py`.
