# A subscriber without the topology section ignored revocations

Status: current. Found by a model testing the client library.

## Symptom

Such a client connected to a removed member, although it held a later epoch.

## Cause

Revocations are topology records, and an omitted section counted as having none.

## Fix

Relays and agents send such a subscriber the list of revocations at its admission and with each change. The library
keeps the list of the latest epoch, also in its cache, and applies it to relays and to the issuer of an agent's
credential. Requiring the section would have broken documented options and grants. The list is authenticated by the
connection, not by the epoch's hash. A relay or agent of 0.4 sends none.

## Test

`test_subscriber_without_topology_refuses_a_removed_member` in `tests/integration/test_delivery_faults.py`.
