# No election succeeded while round trips exceeded the election timeout

**Found by** a model testing [the replacement of a slow leader](slow-followers-deposed-the-leader.md). Release 0.4 has it too.

**Symptom.** With round trips of 0.6 s, no write was applied after the loss of the leader or a renewal of its ballot. A follower whose
link to a slow leader was cut deposed it, with the same effect: no write for 27 s, until the latency ended.

**Cause.** Three timeouts of 0.4 s started with a request and ended before its reply. A candidate gave up before the first `Promise`,
and a new leader stepped down before the first `Accepted`. A leader also took a prediction for wrong before the first report could
arrive, and renewed its ballot.

**Fix.** Requests repeat every 50 ms, so the replies of one phase arrive until those of the next begin. A candidate now counts late
replies to its pre-vote, or to the `Accept` messages before a renewal, as contact, and a leader counts late promises. None of them
counts as a vote. The timeout of a prediction grows by the measured round trip of a heartbeat.

A backoff was the alternative. It needs several failed ballots, and keeps a long timeout after the links have recovered.

**Cost.** A candidate or a new leader notices the loss of its majority up to one round trip later. No message or format changes.

**Limits.** The target of a leader transfer has no earlier replies, so over such links it fails and an ordinary election follows.
A candidate of 0.4 still gives up, and [can block the others](old-member-blocks-long-election.md). The fix also
[kept a slow leader](slow-leader-stayed-below-one-second.md) at first.

**Tests.** `LongRoundTrip` in `tests/simulation/scenarios/long_round_trip_test.cc`, with round trips of 0.45 to 2 s, and `SlowMajority` in
`leader_monitor_test.cc`. `LastingLatency.OfAllMembersCausesNoElection` had passed only because its first step of latency deposed the
leader and no other was elected. It now adds the latency gradually, and checks the leader and the chosen entries.
`OfAllMembersAfterASuddenStepCausesAtMostOneElection` keeps the sudden step.
