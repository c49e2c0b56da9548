# Only the id range limited the number of learners

**Found by.** A model testing the core's limits.

**Symptom.** After over 4,000 additions of members that never started, a restart took 7 to 13 s. No outage was shown.

**Cause.** Each member is a peer of every other, and each addition logs the whole configuration.

**Fix.** The leader refuses an addition with `limit_exceeded` while 64 added members have not caught up.

**Test.** `tests/simulation/scenarios/learner_limit_test.cc`.
