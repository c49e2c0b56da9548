# Followers deposed a slow leader and could elect no other

**Found by** a model testing [the fix for lasting latency](lasting-latency-of-the-leader.md), which exposed it.

**Symptom.** Proxies gave the leader a round trip of 1.5 s, and the followers 0.5, 0.7 or 0.9 s among themselves. After 10 s, no write
was applied until the latency ended, 33 s later. Before that fix, the leader stayed and every write was applied.

**Cause.** The pre-vote against a slow leader could take 1 s, but a candidate gives up if no majority answers within the election
timeout of 0.4 s. Its ballot had deposed the leader by then. The rule for 5 s had the same gap.

**Fix.** That pre-vote counts only within the election timeout. No cost on the commit path.

**What remains.** As in release 0.4, no election succeeds while every majority's round trip exceeds `election_timeout_ms`, so raise it
for such links. The leader's renewal of its ballot after a mispredicted result is such an election too.

A member whose link to the slow leader is cut still starts that election, because its pre-vote has no deadline. An independent model
showed it with round trips of 1.5 s and 0.6 s: no write was applied for 27 s, until the latency ended, whereas release 0.4 kept its leader,
as did this one without the cut. No fix was attempted. The members that grant a pre-vote do not know its round trip, and a deadline on
the asking side would apply to every election, including those that first adopt a long log.

**Tests.** `SlowMajority` in `leader_monitor_test.cc`, with an expected failure for each of the two remaining cases.
