# `undo` shortened a fence whose commit an outage had delayed

**Found by.** A model reading the code. Another reproduced it.

**Symptom.** A fence of 6 s was committed after an outage, and removed. `undo` of the removal restored it for 1 s.

**Cause.** `undo` restored `expires_at_ms`, but [the TTL counts from the commit](outage-between-proposal-and-commit.md).

**Fix.** It adds the delay that the fence's `blocklist.confirm` has in the audit trail, as the controller does. If the removal
preceded the confirmation, the removal's timestamp bounds the commit. A delay of up to 3 s is ignored, because a confirmation
takes up to 2 s without an outage, and an ordinary fence should keep its expiry.

**Cost.** Up to four reads for each version among the fences. A fence that was confirmed together with a delayed one is restored
with that delay too.

**Still open.** Once the audit trail has trimmed the fence's own command, no read shows the delay, and `expires_at_ms` applies. The
module would have to report the end of each fence that it removes, which was not tried. `test_fence_ttl.py` has the expected failure.

**Test.** `test_fence_ttl.py`: `test_undo_of_the_removal_of_a_delayed_fence_restores_its_ttl`.

An independent model undid removals and extensions of ordinary fences across a leader change, and each expiry was within 1 s.
