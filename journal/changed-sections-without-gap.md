# An update hid a change of the subscriber's sections

Status: current. Found by a model testing the client library.

## Symptom

After its grant gained `access`, an attached Python subscriber was fresh, with the right epoch and hash, but its state
lacked every earlier fence. After a narrower grant it kept the removed section, frozen.

## Cause

The agent changes the sections and then sends an ordinary delta. `is_successor` compared only the epochs, so the update
claimed to list every change.

## Fix

An update whose sections differ from the previous map's is a gap. No cost.

## Test

`test_state_has_exactly_the_sections_of_the_current_grant[attached]` in `tests/integration/test_library_grants.py`.
