# Followers deposed a slow leader and could elect no other

**Found by** a model testing [the fix for lasting latency](lasting-latency-of-the-leader.md), which exposed it.

**Symptom.** Proxies gave the leader a round trip of 1.5 s, and the followers 0.5, 0.7 or 0.9 s among themselves. After 10 s, no write
was applied until the latency ended, 33 s later. Before that fix, the leader stayed and every write was applied.

**Cause.** The pre-vote against a slow leader could take 1 s, but a candidate gives up if no majority answers within the election
timeout of 0.4 s. Its ballot had deposed the leader by then. The rule for 5 s had the same gap.

**Fix.** That pre-vote counts only within the election timeout. No cost on the commit path.

**What remained.** No election succeeded over such links, and a member whose link to the slow leader was cut still started one.
[Both are fixed](no-election-over-long-round-trips.md).

**Tests.** `SlowMajority` in `leader_monitor_test.cc`.
