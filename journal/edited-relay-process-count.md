# An edited process count made a member look silent

Status: current. Found by a model testing delivery.

## Symptom

`relay.process_count` was raised for the next start, and a relay process restarted first. Health showed
`relay_unreachable`, and finalizations were refused until the member restarted.

## Cause

The relay process reported the count in the file, whereas the supervisor runs the count that it read at its own start.

## Fix

The supervisor passes its count as an argument. There is no cost.

## Test

`test_restarted_relay_process_ignores_a_process_count_that_was_raised_for_the_next_start` in `test_silent_roles.py`.
