# A barrier counted daemons that could not stop a lost process

**Found by** a model testing the fix for [a majority that is marked lost](barrier-after-declared-stop.md).

**Symptom.** An acting set of three was cut off and declared stopped. The barrier succeeded, and the fenced instance wrote, if:

1. Two more of the eight daemons confirmed the fence, and were then cut off with it, but stayed up.
2. Those two got the declaration late. The barrier then succeeded at once. A model found this by reading the first fix.

**Cause.** The barrier counted each confirmation of the fence, which a relay keeps until the connection closes. Only a daemon that
holds the declaration stops the process, and its earlier heartbeat answers last for 2 s more.

**First fix.** Half of all daemons had to hold `lost_epoch`. That missed the second case, `replace` and `remove`, and it
[blocked barriers](stopped-majority-blocked-barriers.md).

**Fix.** After each declaration, every gateway polls the relays until all up daemons hold it. Barriers wait for that, and for 2 s
more. Polling only during a barrier would delay the first one by 2 s, however old the declaration is.

**After a gateway's restart,** case 1 returned for `replace` and `remove`, as a model testing this fix found. A snapshot shows
`lost_epoch`, but no replaced or removed process. The snapshot's epoch now counts as a declaration if any daemon serves by peering.
So barriers also wait for 2 s after the last up daemon has confirmed it. Test: `WaitsForTheDeclarationsThatASnapshotMayHide`.

**Cost.** A few relay queries for each declaration, and one per second while an up daemon lacks it. No format changes.

**Tests.** `test_barrier_fails_if_daemons_join_a_lost_minority_after_they_confirmed_the_fence` and
`test_barrier_outlasts_the_heartbeat_answers_of_daemons_that_get_the_declaration_late` in
`tests/object_store/test_store_declared_stop.py`.
