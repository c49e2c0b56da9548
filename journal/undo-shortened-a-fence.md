# `undo` computed a fence's TTL by the local clock

**Found by.** A model testing the clients.

**Symptom.** With a clock that was 2 h fast, it restored a fence of 1 h for 1 s.

**Cause.** The TTL was the earlier expiry less the local time.

**Fix.** The dry run shows the expiry that the cluster would set, and the TTL is corrected by the difference. The newest
timestamp of the audit trail was rejected: on an idle cluster it would prolong the fence.

**Cost.** The confirmation prompt still shows the TTL by the local clock.

**Test.** `test_undo_exactness.py`: `test_restored_fence_keeps_its_expiry_whatever_the_local_clock`.
