# A high-water mark needs a proof

Status: current. Replaces the flag and the syncs of [the earlier fix](successor-lacked-mark-copy.md).

## Problem

A container's cache disk stopped taking writes at epoch N. The library delivered N + 3, was killed, and lost its
`/dev/shm`. The disk returned, and the successor delivered N. Its files equalled those of a process that was killed at N.

The rule that this broke: the absence of a record of a later epoch proves nothing, unless each epoch waits for its record.

## Options

| Option | Result |
| --- | --- |
| Each epoch waits for a sync of the mark | A stalled disk stops a daemon's epochs, and with them its fences |
| Invalidate the file when a write is late (release 0.5) | Needs a write to the failed disk. It took a flag in an inode's write hint, a truncating thread, a timer and a sync of each epoch in containers, and still left this case |
| Trust only a closed file, or the copy in shared memory | Chosen |

The copy is written before each epoch, and cannot block. A closed file is written after the last epoch. The file of a
running process is only a lower bound, so no epoch waits for it: a direct epoch now takes one handoff to the cache's
thread in place of two, and no sync.

## Cost

A killed process whose `/dev/shm` is lost has a successor without a map until a quorum confirms one. A running process is
unaffected, so guest I/O outlasts an outage as before.

## A wrong guess

The first draft reopened the file with the first epoch, as release 0.5 did, and delivered that epoch even if the write
failed. That is the same bug one step earlier: the closed file of the previous process stays valid. The constructor now
writes or truncates the file durably, and fails if the disk refuses both. A cache that does not exist yet has nothing to
invalidate, so a full disk only postpones its creation.

## Test

`tests/unit/client/high_water_mark_test.cc` and `tests/integration/library/test_library_successors.py`.
