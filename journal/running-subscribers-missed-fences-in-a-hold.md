# Running subscribers missed their fences during a hold (A25)

**Found by** the project's [journal](verdict-on-a-withheld-epoch.md).

**Symptom.** While the canary held the feed, a running subscriber never learned of its fence, nor did one that an agent had admitted without a verdict.

**Cause.** The withheld epoch was consulted once, at the admission.

**Fix.** A member's relay has every session of its subtree. While it is stale by its canary, it judges them against the withheld epoch every second, and sends
a denial down the tree. It judges a session only by a state that was confirmed after the session's report, because another member may have delivered its grant first.

Having each agent repeat its query would cost a read barrier for each of 250,000 VMs, also in every loss of quorum.

**Cost.** Agents and relays report a client's key, 34 bytes for each session. Those of 0.6 do not, so their subscribers learn nothing, as before.

**What remains.** An agent that gets no answer within 1.5 s still admits the instance on a stale map, until it reaches a member. It sees the same silence when
all members are down, and must then let VMs start. No barrier succeeds during a hold, so no successor has started.

**Test.** `test_running_subscribers_learn_of_their_fences_during_a_hold`.
