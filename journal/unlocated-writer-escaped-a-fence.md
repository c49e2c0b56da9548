# A writer without a location escaped the wait for a fence (S20)

**Found by** a model testing tenants.

**Symptom.** `host fence --wait` exited with 0 while an instance wrote. It had got its location after the fence, as the error advised. Or it had
none, and was reassigned while its PG's daemons were cut off.

**Cause.** A location that was newer than the fence counted as a successor's. A barrier for a host counted only the pools of clients that had a location there.

**Fix.** A client stores since which command it has admitted an instance without a location, and a location inherits that. If it precedes the fence,
the coverage names the instance until the fence is repeated. The barrier counts a writer without a location as being on every host, for as long as an
unconfirmed daemon may hold such an epoch. So does a record that does not decode, and for a site each host that is in no other site. The coverage is
[read before the barrier](fence-coverage-follows-from-the-map.md).

Backdating the location was rejected. A grant followed by an assignment looks the same, so an old fence of the host would deny new VMs.

**Cost.** Up to 8 bytes in a client's record and in a location. A dead PG blocks a host's barrier if an unlocated writer could use its pool. Locations that the module of
0.6 wrote have no such bound.

**Test.** `test_instance_that_is_located_after_the_fence_needs_another`, `test_barrier_of_a_host_waits_for_the_changes_after_its_fence`,
`test_store_barrier_scope.py` and `grant_history_test.cc`.
