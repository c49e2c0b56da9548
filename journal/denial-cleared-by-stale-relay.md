# A stale relay's admission cleared a denial

Status: current. Found by a model testing the client library.

## Symptom

With one member's replica paused, six of six fenced clients were denied, retried, were admitted by the stale member, and
then reported `is_denied` as false.

## Cause

The library cleared its failure at any admission, although a stale relay admits by its own epoch.

## Fix

A denial lasts until the map is fresh, or has reached the epoch of the denial. Cost: a client that an agent denied, and
that is admitted again without quorum, reports the denial until quorum returns.

## Test

`test_fenced_client_behind_a_stale_relay_is_denied_until_the_fence_is_lifted` in
`tests/integration/test_library_grants.py`.
