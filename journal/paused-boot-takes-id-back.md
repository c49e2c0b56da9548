# A process that was paused during its boot took the id back

Status: current. Found by a model testing the client library.

## Symptom

A process sent its boot notice and was paused. A second one booted with the same id. When the first resumed, it booted
again, so the healthy successor was replaced and stopped serving for good.

## Cause

A process yields only to a boot after its own, and knew of its own only from a map that showed it. An attached or
reconnecting process skips that epoch.

## Fix

A daemon's record names the process that the current one replaced, and its last boot. A process that finds itself there,
with a boot after its request, has been replaced. Yielding to any boot after the notice needs no field, but a restarted
daemon would then yield to the late boot notice of its own dead predecessor. The record holds one process, so two
successors in one pause still hide the first. Cost: one instance id and 8 bytes in each daemon's record.

## Test

`test_process_that_missed_its_own_boot_does_not_take_the_id_back` in `tests/integration/test_library_process.py`.
