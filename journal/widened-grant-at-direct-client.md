# A direct client never received a section that its grant gained

Status: current. Found by a model testing delivery.

## Symptom

A client with the default options, whose grant was widened, stayed fresh without the new section. An attached client
received it.

## Cause

The library narrows its hello to what the grant permits, and the relay cannot tell that hello from a program's own
choice.

## Fix

The hello sets `follows_permitted_sections`, and the relay then ends the session with `permitted_sections` whenever they
differ, as it already did for a narrower grant. Older relays ignore the field. Cost: one snapshot download for each such
change.

## Test

`test_state_has_exactly_the_sections_of_the_current_grant[direct]` in `tests/integration/test_library_grants.py`.
