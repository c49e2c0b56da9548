# Descriptors wait for a request once many are unread

Status: current.

## Problem

The kernel counts descriptors in a Unix socket against the sender's `RLIMIT_NOFILE` until they are read. With a limit of
128 and 56 paused subscribers, an agent could send a running one no new generation, and it connected directly.

The rule that this broke: a subscriber that does not run must not hold a resource that the others need.

## What failed

The first fix announced every generation, and sent it only on request. No paused subscriber held a descriptor, but each
fence cost the host's subscribers a round trip. The epoch events of that time were skipped, so callbacks saw gaps, and
`test_callbacks_see_every_epoch_across_fences_and_past_maps_are_served` failed.

## Fix

The agent sends a generation at once while the unread ones take less than half of its limit, and otherwise on request.
With the packaged limit of 524,288 and at most 4,096 subscribers, nobody waits. A library of release 0.5 makes no
requests, and is always sent the descriptors.

## Test

`test_paused_subscribers_do_not_detach_a_running_one` in `tests/integration/library/test_library_limits.py`.
