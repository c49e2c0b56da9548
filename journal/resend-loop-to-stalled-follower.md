# The leader resent its window to a stalled follower in a busy loop

Status: current. Found by a model testing the fix in `stalled-disk-exhausted-memory.md`.

## Symptom

A member's disk stalled, the leader changed, and 50,000 writes waited for that disk. The idle leader then filled its
uplink of 1 Gbit/s until the disk resumed. On 100 Mbit/s the median write took 17 ms instead of 4 ms.

## Cause

A backlogged follower drops the entries of each Accept, so the next Accept did not connect to its log. It reported the
mismatch, and the leader rewound its cursor and reopened the window at once. The limit on unsynced bytes had the same loop.

## Fix

The follower drops entries for both reasons in one place, and reports no mismatch while it does. The leader sends at most
one window and then only heartbeats. The first heartbeat after the backlog gets the mismatch. No message format changes.

## Cost

Catching up starts up to one heartbeat interval after the disk resumes.

## Test

`BackloggedFollower.ReceivesNoEntryTwiceUntilTheBacklogEnds` in `tests/unit/paxos/replication_test.cc`.
