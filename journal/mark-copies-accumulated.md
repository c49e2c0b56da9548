# Copies of high-water marks accumulated in shared memory

Status: current. Found by a model running the tests.

## Symptom

`/dev/shm` kept a file `clustermap-mark-*` until the next reboot for each cache directory whose last user had crashed.

## Cause

Only a clean exit with a known mark deleted the copy. Agents had one too, although no agent withholds an epoch because
of its mark.

## Fix

An agent has no copy, and a library creates its own at the first update. It then deletes the oldest of its user's
unlocked copies beyond 1,024.
Deleting the copies of absent directories was rejected: such a disk may only be detached, or in another mount namespace.

Cost: that of [any successor without the copy](successor-lacked-mark-copy.md).

## Test

`tests/unit/client/high_water_mark_test.cc`, and `test_killed_agent_leaves_no_copy_of_its_mark` in
`tests/integration/test_library_resources.py`. A copy names its cache, so each run of pytest removes its own.
