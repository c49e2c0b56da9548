# A repeated fence expired at its commit

**Found by** a model testing the core.

**Symptom.** A fence had a TTL of 10 s. A repetition with 8 s was open during an outage of 10 s, was then applied, and the entry was deleted 1 s later.

**Cause.** Both expiries count from their proposals. The repetition's was the earlier, so it left the record unchanged, and no `blocklist.confirm` covered its commit.

**Fix.** A repetition with a TTL always gives the entry a new version, and the longer of its own TTL and the remaining one. A separate record of the
repetition would have needed its own deletion, and a check against an expiry that is already in the log.

**Cost.** Such a repetition makes an epoch, and can extend the fence by the time of its commit and confirmation. `expires_at_ms` is unchanged.

**Test.** `DelayedFenceKeepsItsTtlThroughLaterConfirmationsAndAShorterRepetition`.
