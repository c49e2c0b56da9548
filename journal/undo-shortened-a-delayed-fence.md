# `undo` shortened a fence whose commit an outage had delayed

**Found by.** A model reading the code. Another reproduced it.

**Symptom.** A fence of 6 s was committed after an outage, and removed. `undo` of the removal restored it for 1 s.

**Cause.** `undo` restored `expires_at_ms`, but [the TTL counts from the commit](outage-between-proposal-and-commit.md).

**Fix.** It adds the delay that the fence's `blocklist.confirm` has in the audit trail, as the controller does. If the removal
preceded the confirmation, the removal's timestamp bounds the commit. A delay of up to 3 s is ignored, because a confirmation
takes up to 2 s without an outage, and an ordinary fence should keep its expiry.

**Cost.** Up to four reads for each version among the fences. A fence that was confirmed together with a delayed one is restored
with that delay too.

**After trimming.** Once the audit trail had trimmed the fence's own command, no read showed the delay. The dry run of a batch
that writes a fence now returns the controller's ranges as `fence_commits`, which `undo` uses in that case. They are merged beyond
64, so the fence may last longer than it would have, but not shorter.

**Test.** `test_fence_ttl.py`: `test_undo_of_the_removal_of_a_delayed_fence_restores_its_ttl` and
`test_undo_restores_the_ttl_of_a_delayed_fence_whose_command_is_trimmed`.

An independent model undid removals and extensions of ordinary fences across a leader change, and each expiry was within 1 s.

Another checked that a scoped token gets `fence_commits` only for a batch that it may apply, and can read its source in the audit trail.
