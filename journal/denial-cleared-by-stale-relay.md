# A stale relay's admission cleared a denial

Status: current. Found by a model testing the client library.

## Symptom

With one member's replica paused, six of six fenced clients were denied, retried, were admitted by the stale member, and
then reported `is_denied` as false.

## Cause

The library cleared its failure at any admission, although a stale relay admits by its own epoch.

## Fix

A denial lasts until the map is fresh, or a node that has the epoch of the denial admits the client. An agent of 0.4
names no epoch, so its denial of an attached client counts for the one after the client's last, and no stale relay ends
its denial of a hello.

The first version waited for the client's own map, and after an agent's denial for freshness. A model that recorded a
history under faults then saw clients denied for up to 5.3 s after their fence was lifted, in an outage or on a slow
link. The second still did so for a client that left its paused agent for a relay in an outage, which the same record
showed once. The third used the client's next epoch for a denied hello too, where that is 1, so any stale relay cleared
the denial. A model testing the library found that. An agent now names its epoch.

Cost: a client whose fence is lifted stays denied while it reaches only a relay that is older than the fence.

## Test

The four tests of denials in `tests/integration/test_library_grants.py`.

A model that did not write the change saw the two tests with an agent fail on the versions that they correct. None had a
slow link, so it added `test_denial_on_slow_link.py`, which fails if the denial waits for the client's own map.
