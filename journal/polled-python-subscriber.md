# A polled Python subscriber stayed stale, or leaked (C9)

**Found by** a model testing the clients.

**Symptom.** With only `is_stale()` and `state`, a stale subscriber never recovered, and a fresh one queued every update.

**Cause.** `is_stale()` returned before it processed events, and the queue had no limit.

**Fix.** It processes events first. In calls that return no update, a snapshot replaces a queue of over 1,024. `wait_for_epoch` still returns every update of its own wait.

**Cost.** `is_stale()` makes system calls.

**Test.** `test_polled_subscriber.py`.
