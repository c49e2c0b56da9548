# A leader with a round trip of 1 to 5 s left every subscriber stale

Status: replaced by [one rule](one-leader-rule.md).

**Found by** a model testing consensus. Release 0.4 has it too.

**Symptom.** Proxies raised the round trip between the leader and its four followers gradually, to 2.5 or 4 s. The leader stayed, and
a follower's `/readyz` and a client were stale in all 40 samples of 40 s, although four members were healthy and connected.

**Cause.** A follower's read barrier takes two round trips, and a relay is stale after 2 s. Followers
[replaced a slow leader](leader-without-commit-progress.md) only above 5 s.

**Fix.** A round trip that stays above 1 s for 10 s counts as slow too. Only pre-votes change. The lower timeout is off during the
backoff that follows such an election. Multiplying it by 8 instead made a second useless election when all links were saturated.
The same runs were then stale for 7 and 4 samples.

**Cost.** If all of the leader's links queue for over 1 s during 10 s, there may be one useless election in 10 minutes, with its backoff.

**What remains.** At 0.7 s, the leader stayed, until [the timeout was lowered](slow-leader-stayed-below-one-second.md).
The rule needs the leader and most followers on 0.5.

A subscriber's own link is another matter. It measures the 3 s of freshness from its request, so no protocol without synchronized
clocks can be fresh above that round trip. In both releases, a client was fresh in 39 of 40 samples at 2 s, in about half at 2.7 s and
never at 4 s, and always received the epochs.

**Tests.** `LastingLatency` and `ShortPeriodsOfLatencyCauseNoElection` in `leader_monitor_test.cc`.

An independent model tried slow and saturated links, three sites, a bare majority, stalled disks, paused processes and members of 0.4,
and found [one regression](slow-followers-deposed-the-leader.md).
