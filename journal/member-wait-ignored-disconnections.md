# `member wait` returned while subscribers were disconnecting

**Found by.** A model reading the code. Another reproduced it with scripted counts.

**Symptom.** Half of the connections closed during the settling window, and the command succeeded at its end, before those
subscribers could have reconnected.

**Cause.** Only growth of the count prolonged the wait.

**Fix.** A decrease does too, with the same tolerance.

**Cost.** Up to 4 s more after subscribers exit.

**Test.** `test_clustermapctl_failover.py`: `test_member_wait_continues_after_subscribers_have_disconnected`.

An independent model ran it after a member's restart, without subscribers, and it took as long as before.
