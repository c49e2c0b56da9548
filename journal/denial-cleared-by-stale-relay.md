# A stale relay's admission cleared a denial

Status: current. Found by a model testing the client library.

## Symptom

With one member's replica paused, six of six fenced clients were denied, retried, were admitted by the stale member, and
then reported `is_denied` as false.

## Cause

The library cleared its failure at any admission, although a stale relay admits by its own epoch.

## Fix

A denial lasts until the map is fresh, the denying agent admits the client, or a relay admits it that has the epoch of
the denial.

The first version waited for the client's own map, and after an agent's denial for freshness. A model that recorded a
history under faults then saw clients denied for up to 5.3 s after their fence was lifted, in an outage or on a slow
link.

Cost: a client whose fence is lifted stays denied while it reaches only a relay that is older than the fence.

## Test

`test_fenced_client_behind_a_stale_relay_is_denied_until_the_fence_is_lifted` and
`test_denial_ends_when_the_agent_admits_the_client_without_quorum` in `tests/integration/test_library_grants.py`.
