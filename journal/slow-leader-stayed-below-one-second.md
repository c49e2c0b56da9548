# A leader with a round trip of 0.6 to 1 s stayed, and its followers turned stale

**Found by** a model reviewing [elections over long round trips](no-election-over-long-round-trips.md), which caused it. No release has it.

**Symptom.** Only the leader's links had a round trip of 0.9 s. It still led after 48 s, and a follower answered 503 to all 24
linearizable reads and all 183 requests of `/readyz`. Release 0.4 elected another leader at the first write.

**Cause.** That election had been an accident: the write timed out as a misprediction, and the renewal of the ballot failed. Without
it, only the [rule for a lasting latency](lasting-latency-of-the-leader.md) remained, which began at 1 s. But a read barrier takes two
to three round trips, and times out after 1.5 s.

**Fix.** The rule begins at the election timeout plus the heartbeat interval, 0.45 s by default, within 0.4 to 1 s. A follower's pre-vote
counts only within the election timeout, so equally slow links cause no election. A constant of 0.4 s was the alternative. It would
permit an election every 10 minutes on equal links just below it, or with a higher election timeout.

**Cost.** None on the commit path. The replacement takes 10 s. With an election timeout of 1 s or more, a leader below 1 s stays.

**Tests.** `LastingLatency.OfTheLeaderCausesOneElection` failed at 500 and 800 ms. `SlowMajority.ThreeDistantSitesKeepTheLeader` and the
simulation's `EqualRoundTrips` check that no useless election starts.
