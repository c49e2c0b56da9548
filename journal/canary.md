# The canary, and subscribers that fail on an epoch

Status: partly superseded by [topology buckets](topology-buckets.md), [repeated poison](repeated-poison.md) and the end of
[native failures](native-failures.md). Commit: 87ae827.

An `abort()` planted in `select_topologies` for one pool name ended every agent and library, and deleting the pool repaired
none: relays replayed the delta, and a client cached an epoch before it indexed it.

## Where the canary runs

| Option | Result |
| --- | --- |
| A proxy between the replica and the relays, or a child of each relay | One or two more wakeups in series. Not built |
| An ordinary subscriber with a private map | A second copy of the map on each member, and every write hashed twice. Not built |
| Verdicts in a mapped file | A write to a page under writeback can wait for the disk. Not built |
| A second consumer of the replica's shared store, with its indexes apart from the records, and verdicts on a socket | Chosen |

`bench/canary` feeds two relays from one replica, of which one waits, at 4,000 daemons and 200 reweights a second. On a
machine with a load of 45 to 65 on 32 cores, the median delay in three runs was 39, 0 and 0 µs. The tails, from -3 to +5 ms,
were the scheduler's on both sides, so they still need a run on an idle machine. The canary used 113 to 171 µs of CPU for
each epoch, over 40% of it in the kernel, and no function of the indexing had more than 2%.

The canary keeps no state. The first design persisted the held epochs, which a member that was down during the hold cannot
know. Now every page of history that the canary has not seen live goes through it.

A hook that names the record in progress misses a failure between two records, so the canary bisects over the keys in forked
children. The search has a tenth of the CPU limit, because a wrong name is harmless and a wrong hold is not. Health named the record 0.2 s after
an abort and 5.7 s after an endless loop, and a reader was fresh 0.04 and 0.06 s after the repair (one run each).

## Past epochs

Indexing a held map without the bad record gives a wrong placement if that record is a daemon. Such a map is therefore an
error, and intervals continue through it, as daemons saw them. That is wrong if an older release has sent the epoch, so an
alive confirmation of such an epoch makes it an error too. Intervals index only their own pools, which also covers a pool
that only the library fails on.

## After a subscriber's crash

A marker around each indexing would cost a write for each epoch, and one around the catch-up alone needs a second crash. So
every new process skips to the newest map. Only the cached map has a marker.

The agent tells its readers by a flag in the store's header, from its signal handler. A flag around each indexing would also
be set after some SIGKILLs, and readers would then never fall back. The agent now indexes before it starts a generation for a
fence, so the old generation has the index bytes of the fence's own epoch, though none of its records.

## Cost of an epoch

| At 40,000 daemons, in the unit test | Before | After |
| --- | --- | --- |
| 1,000 pools with new classes, in passes over the daemons | 540 (3.7 s) | 2 |
| 1,000 daemons change their class, in passes | 4.9 | 0.3 to 0.4 |
| Reweights with 40,000 hosts | 25 generations by epoch 420, when the test stopped | 29 in 1,500 epochs |

The index was written to a copy of the records, so the next epoch's parent never saw it and its compaction fell behind until
each epoch copied the section. A reweight still copies a sixteenth of the hosts: smaller buckets need a new layout, which
libraries of 0.2 refuse.

## An endless loop in the replica

A shorter CPU limit alone would still cost two restarts and their elections. Serializing into a buffer that is already
allocated takes no lock, so the timer's handler can abandon the call. A fatal signal still ends the process, because it
may follow a stray write. On five members, that fence, the next write and a read took 0.6 s in three runs.

## Repeated poison bodies

Refusing the first repetition would make a body that faults only on some records unusable, and would change the answers of
the reference workload, which repeats its bodies. A rule on the flow's remaining tokens never fires once valid commands earn
enough of them. So each body has its own rate.
