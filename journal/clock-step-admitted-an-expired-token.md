# A backward step of the clock admitted an expired token

**Found by** a model auditing the release, with the first test that steps a running member's clock.

**Symptom.** After each of five steps by 2 h, a member with quorum gave current data to an expired token for 39 to 202 ms.

**Cause.** The gateway added the offset of its replica's last status to the wall clock, which had stepped since.

**Fix.** The result is never below the lower bound in that status, as it already was while stale.

**Limit.** Until the next status, about 200 ms later, a token that expired after that lower bound still reads.

**Cost.** None.

**Test.** `test_clock_step_with_quorum_admits_no_expired_token` fails without the fix.

An independent model read each use of that time and reran the tests of wrong clocks, and found nothing.
