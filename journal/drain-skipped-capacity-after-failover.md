# After a leader change, `daemon drain` skipped its capacity limit

Found by a model testing the operator's tools.

**Symptom.** A drain that had just been rejected as "425% full" was applied without `--force` within 5 s of a leader change.

**Cause.** A new leader has no status reports, and the check judged only the daemons that `/v1/usage` listed.

**Fix.** If the storage system sends reports, `drain`, `fill` and `balance run` wait up to 6 s for the report of each daemon that gains
copies. One that stays silent is not judged, as before: a refusal would need `--force` whenever a target is down.

**Cost.** 6 s once per command if such a daemon is silent.

**Test.** `tests/integration/test_capacity_after_failover.py`. Without the fix, its drain is not rejected.

An independent model reran the drain 0.2 s after a leader change on real members, and it was rejected.
