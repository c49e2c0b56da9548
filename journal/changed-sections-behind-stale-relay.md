# A client whose sections changed never left a stale relay

Status: current. Found by a model testing the client library.

## Symptom

A direct client's member was paused, and its grant then gained or lost a section. It stayed stale, although two other
members had quorum.

## Cause

Each fresh relay refused its standby connection with `forbidden` and the new sections. The subscriber ignored a
standby's `forbidden`, because that may concern only one relay's rack.

## Fix

A `forbidden` that names sections counts like any [overdue denial](denial-behind-stale-relay.md), so the client
reconnects with them. It ignores the sections of a relay with an earlier epoch, which would otherwise undo the change.

## Test

`test_client_leaves_a_stale_relay_after_its_sections_change` in `tests/integration/test_library_grants.py`.
