# A barrier counted daemons that could not stop a lost process

**Found by** a model testing the fix for [a majority that is marked lost](barrier-after-declared-stop.md).

**Symptom.** An acting set of three was cut off and marked lost. The barrier succeeded, and the fenced instance wrote, if:

1. Two more of the eight daemons confirmed the fence, and were then cut off with it.
2. Three daemons that its stale map showed as down and out booted on the other side.

**Cause.** In the first case, the barrier counted each confirmation of the fence, which a relay keeps until the connection
closes. Only a daemon that holds `lost_epoch` stops the lost process. In the second, that process needs three of the five daemons
that its map counts, while the barrier counts all eight.

**Fix.** Half of all daemons must hold `lost_epoch`. Until they do, every second query to the relays asks for that epoch.

**Cost.** One more query if the barrier's epoch precedes `lost_epoch`. No format changes.

**What remains.** The second case is open, like the boot of new daemons. The barrier does not know which map a lost process holds.
Counting only daemons that have been up since its boot would fail every barrier after a rolling restart.

Barriers also fail after a majority has really stopped and one of its daemons is marked lost, although release 0.4 needed only
`mark-lost`. Retired daemons count toward that majority until they are removed. Omitting those that shut down cleanly is unsafe,
by reading: one may have restarted inside the partition, where it answers heartbeats without a boot. The check stays, because
without it the barrier gives a wrong answer.

**Test.** `test_barrier_fails_if_daemons_join_a_lost_minority_after_they_confirmed_the_fence` in
`tests/object_store/test_store_declared_stop.py`. The two tests after it are expected to fail.
