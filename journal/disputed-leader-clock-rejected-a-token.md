# A leader with a fast clock rejected a valid token for good

**Found by.** A model testing the core with stepped clocks.

**Symptom.** With one member down and the leader two hours ahead, a fence of a token with a TTL of one hour got a final `forbidden`.

**Cause.** Only the gateway tested for a dispute, and its member still had the stopped member's clock reading. The leader stamped its upper bound.

**Fix.** A command carries its token's expiry, because the replica must not decode a record. While its clocks are disputed, the leader answers
`unavailable` if that expiry is before its timestamp or within a minute after it. During a dispute the gateway also no longer gives 401 in a
token's last 2 s.

**Cost.** About 8 bytes in each logged command of an expiring token. A gateway or a leader of 0.6 still has the bug.

**Test.** `test_leader_with_a_disputed_clock_does_not_reject_a_valid_token` in `tests/integration/consensus/test_clock_skew.py`.
