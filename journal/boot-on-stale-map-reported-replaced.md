# A daemon's only process reported that it was replaced

Status: current. Found by a model testing the client library.

## Symptom

A daemon requested its boot on its agent's cached map, which lacked two earlier restarts. Once fresh, it showed
`kReplaced` and never booted.

## Cause

[A process that missed its own boot](paused-boot-takes-id-back.md) yields after two boots since its first notice, and
counted them from whatever map it had at that time.

## Fix

The first notice waits for a fresh map that was confirmed after the client's creation. Sending it but not counting from
it would let a paused process take the id back again. Cost: at most one confirmation before a boot; an admission usually
brings one.

## Test

`test_boot_on_a_stale_map_that_lacks_two_earlier_boots_completes` in `tests/integration/test_library_process.py`.
