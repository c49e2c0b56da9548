# A process that was paused during its boot took the id back

Status: current. Found by a model testing the client library.

## Symptom

A process sent its boot notice and was paused. A second one booted with the same id. When the first resumed, it booted
again, so the healthy successor was replaced and stopped serving for good.

## Cause

A process yields only to a boot after its own, and knew of its own only from a map that showed it. An attached or
reconnecting process skips that epoch.

## Fix

A daemon's record has the last boot of the process that the current one replaced. If that is after its own request, two
processes have booted since, and it has been replaced. Yielding to any one boot after the notice needs no field, but a
restarted daemon would then yield to the late boot notice of its own dead predecessor. The first version also stored and
compared the replaced instance id. A model testing the fix hid that by restarting the successor once. Cost: 8 bytes in
each daemon's record.

## Test

`test_process_that_missed_its_own_boot_does_not_take_the_id_back` in `tests/integration/test_library_process.py`, and
`YieldsAfterTwoOtherBootsButNotAfterTheLateOneOfItsPredecessor`.
