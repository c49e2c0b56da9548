# Native code that fails on a committed record

Status: partly superseded by [The canary, and subscribers that fail on an epoch](canary.md). Commit: 63656e1.

The sandbox contains the module. But replicas, relays, agents, gateways and controllers also handle committed records, in
native code, and all members run the same code on the same bytes. With a bug injected into the encoding of an epoch, every
replica replays the chosen entry at each start and exits again, so no quorum lasts long enough to commit a repair.

| Option | Result |
| --- | --- |
| Run the encoders in the worker before commit | Doubles the encoding on the commit path, and misses records that exist before an upgrade. Not built |
| Catch the signal and continue with `siglongjmp` | No restart, but a replica would vote after a stray write. Not built |
| Leave the record out of the delta or the snapshot | The hash no longer matches, or members disagree about an epoch |
| Record the input in the signal handler, exit, and skip the step after the second failure | Chosen |

The delta and the snapshot are each other's fallback, so a skipped step never changes an answer: it costs a snapshot, or a
wait. Roles on a member map the replica's records and need neither, which is why health and `repair` keep working.

- The first design set a "current record" in each encoder's loop. That attributes nothing, because protobuf and zstd work on
  the whole message after the loop. The step is now guarded as a whole, which costs two thread-local stores, and only a process
  that follows a failure encodes each record alone. So a record among others costs three exits: one for the set, two to name it.
- One failure is not enough. A bit flip in the snapshot step would otherwise stop that member's snapshots until the record changes.
- A missing delta is an empty history row. Discarding the earlier rows, as a restore does, would have lost all past epochs on
  all members. Omitting the row would have shifted row numbers, which transfers rely on.
- 1,000 such records in the controller's scan would cost 2,000 restarts at up to 2 s each. Suspending the kind of record after 7
  failures bounds it to 7 in the first minute.
- An endless loop is found by a timer of the thread's CPU time, so a paused or starved process blames nothing.

On a busy machine, five members applied the next write 1.4 s after a command whose epoch aborts the encoder, and 16 s after one
that makes it loop; all five were current after 2.3 s and 25 s (one run each). Members that apply the entry later fail later.

## Failures that need no restart (277e117)

The objection to `siglongjmp` holds only for a signal that shows a stray pointer. Serializing an epoch takes no lock, so the
replica now abandons it after an exception, an abort, a division by zero, a null dereference or a stack overflow. Any other
bad address still ends the process. Seconds for that fence and two further writes, on five members with an empty map, three runs:

| | 0.2 | 0.3 | Now |
| --- | --- | --- | --- |
| Abort | 0.68 to 0.78 | 0.67 to 0.75 | 0.08 to 0.10 |
| Endless loop | 6.5 to 6.7 | 0.25 to 0.27 | 0.25 to 0.37 |
| Stray write | | | 0.60 to 0.69 |

The two restarts were thus already under the target of 1 s, but only because the map was empty: each loads the whole map.
