# A stalled disk exhausted a member's memory

Status: current. Found by a model testing consensus.

## Symptom

With a frozen disk and a map at 70% of the budget, a follower reached 2,364 MiB in 90 s. The manual advises 2 GiB.

## Cause

Every epoch that waits for the disk holds its `RecordSet`, and so the segments that compactions have since replaced. Only
128 MiB of unsynced log bounded that, and a small write leaves about 50 times its size as garbage.

## Fix

The member takes no entries and no snapshot once 50,000 writes have waited for 500 ms. It still answers heartbeats.

A model testing resource limits then rewrote values of 4,000 bytes, of which 128 MiB of log are far fewer than 50,000 writes. When the
disk resumed, the member peaked at 2,084 to 2,235 MiB in four runs, since it holds each pending byte about seven times. Now every
512 bytes count as one more write: 1,207 and 1,274 MiB, in one run each as follower and as leader.

Merging the later epochs into one snapshot was tried first. The published state still held the old segments while the new
ones grew and were compacted again: 1,411 MiB after 5,345 epochs, and up to seven times the map in theory.

## Cost

The subscribers of a member with a stalled disk move to another member after 50,000 writes or about 25 MB of them, instead of 128 MiB of log.

## Test

`CatchUp.StalledDiskQueuesABoundedNumberOfStates` and `…FewerStatesWithLargeWrites` in `tests/simulation/scenarios/catch_up_test.cc`.
