# `undo` succeeded without restoring a field

**Found by.** A model testing the clients.

**Symptom.** `undo` of `agent add --needs-session-proofs true` exited with 0 and changed nothing.

**Cause.** `agent.add` keeps that field with the key. `undo` knew such fields only from a list, which [had missed
others](undo-was-inexact.md).

**Fix.** It compares the items of its dry run with the earlier ones, and fails if any field differs, except for the state
that the service sets itself.

**Cost.** No more requests. Records beyond the 4 MiB of a dry run are not compared.

**Test.** `test_undo_exactness.py`: `test_plan_that_does_not_restore_a_field_fails`.
