# With equal round trips above 0.45 s, one cut link deposed the leader

**Found by** a model reviewing the [lower timeout for a lasting latency](slow-leader-stayed-below-one-second.md). No release has it.

**Symptom.** All links had a round trip of 0.48 s for 14 s, and then one link of the leader was cut. The follower on that link was
elected, and another member answered 503 for about 2 s.

**Cause.** After 10 s of such latency, a follower granted every pre-vote. Only `LeaderMonitor` limits the round trip of its replies,
which is what rules out equally slow links. The pre-vote of a follower without a leader has no such limit.

**Fix.** The monitor sets `is_time_limited` in its `PreVote`, and a lasting latency alone grants only such a request. A round trip
of 5 s and a stalled commit still grant any. Every member that sees a lasting latency sends such requests itself, so a slow leader
is still replaced.

**Cost.** One new field, which release 0.4 ignores. Nothing on the commit path.

**Test.** `EqualRoundTrips.CauseNoElectionAfterTheLossOfOneLinkOfTheLeader` failed at all 12 round trips, from 0.48 to 1.14 s.
