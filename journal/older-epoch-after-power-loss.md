# A relay offers an older epoch after a power loss

Admitted by the model that let relays get an epoch [when it is chosen](commit-latency.md). Reproduced, and open.

A member's relay publishes epoch N before that member has synced it. All members lose power, and this one starts alone. A
subscriber that saw N, and restarts without a cache, now gets N - 1, marked stale.

Three promises meet here. With a stalled disk, the member has the same disk whether or not it published N. So one of these
must give way:

| Change | What it breaks |
| --- | --- |
| Publish only after the local sync, or after a synced note that an epoch is coming | One slow disk delays no subscriber |
| Serve no subscriber after an unclean restart until there is a quorum | Without quorum, subscribers are served stale maps |
| None | The relay's epochs never decrease, for a subscriber that remembers none |

Neither change would help that subscriber. It may equally restart against a member that was cut off before N, which no
member can prevent. Only its own state can order its two runs: with a `cache_directory`, it waits for a confirmed map. One
without a cache sees that the map is stale, and can wait until it is not. So the third row stays.

A model that reviewed this built the first change, and ran it on three real members:

- While one member's disk stalled, its subscriber got no new epoch for 10 s and turned stale. Without the change it got it.
- A subscriber that had seen epoch 3 restarted without a cache against a member that had stopped earlier, and still got epoch 2.

So it broke a promise and left the symptom, and was reverted. The second change was not built. A SIGKILL also drops the
batches that wait for the disk, and the fault test requires a member that was killed under load to serve stale subscribers.

`test_relay_offers_no_older_epoch_after_a_power_loss` shows it, and is marked as expected to fail.
