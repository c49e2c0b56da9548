# A stalled cache disk stops a direct subscriber's epochs

Status: open. Found by a model testing the client library.

## Symptom

With its cache's file system frozen, a client stayed at its epoch, and its status gave no cause.

## Cause

The high-water mark is written before each epoch is released, on the thread that reads the connection.

## Fix

The status of `Client` now names the blocked write. Epochs still wait, because each alternative breaks another promise.
Releasing an epoch while the mark can be neither raised nor invalidated lets a restarted process go backwards. Reserving
epochs ahead, or trusting the mark only after a clean exit, leaves a crashed process without a map during an outage. A
subscriber that uses an agent writes no mark for each epoch.

## Test

`test_status_names_a_stalled_cache`, and `test_epochs_arrive_while_the_cache_is_stalled`, which is expected to fail, in
`tests/integration/test_library_resources.py`.
