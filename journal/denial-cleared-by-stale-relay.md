# A stale relay's admission cleared a denial

Status: current. Found by a model testing the client library.

## Symptom

With one member's replica paused, six of six fenced clients were denied, retried, were admitted by the stale member, and
then reported `is_denied` as false.

## Cause

The library cleared its failure at any admission, although a stale relay admits by its own epoch.

## Fix

A denial lasts until the map is fresh, or a node that has the epoch of the denial admits the client. An agent names no
epoch, so its denial counts for the one after the client's last.

The first version waited for the client's own map, and after an agent's denial for freshness. A model that recorded a
history under faults then saw clients denied for up to 5.3 s after their fence was lifted, in an outage or on a slow
link. The second still did so for a client that left its paused agent for a relay in an outage, which the same record
showed once.

Cost: a client whose fence is lifted stays denied while it reaches only a relay that is older than the fence.

## Test

The three tests of denials in `tests/integration/test_library_grants.py`.
