# The generation is a record, and a restore asks the subscribers

## Problem

Nothing stored said which sequence of states a file or a peer belonged to. Members guessed it from the size of a ballot
(above 10^8 rounds meant "restored"), from the highest skipped pool id and from a hash of the restore's time. An empty member
preferred a log for 10 s, and restarted its download when a guess changed. Subscribers knew only that epochs rise. Five
reinstalled members started an empty cluster, in which the revoked first admin token worked again.

## Where the generation is stored

| Option | Cost |
| --- | --- |
| A field of the store, the backup, the cache and each message | Four formats change, and a relay of 0.5 drops it |
| One record in the topology section | A client without that section has none |
| **One record in each published section** | Three records of 46 bytes |

With the third, every copy of a map has the generation under the epoch's hash, also one that passed through programs of 0.5.
It is no required feature: such programs already refuse a lower epoch, and a restore starts above every epoch. They only never
count as a reliable answer. A subscriber compares generations only at a greeting, a snapshot and an attachment, because a
delta's parent hash proves the rest. No epoch costs more.

The finalization derives the id from the command's index, time, request id and credential, so every member computes the same
one without a new field in the log.

## Members

My first rule was "different generations do not talk". That splits a cluster at its first start and at its finalization,
where members reach the new record at different times. Only a restore starts a new log, so the stamp says whether a restore
made the generation, and a member without one is compatible with every other kind.

A stamp in each message would cost about 50 bytes each. One frame per connection, repeated when it changes, is equivalent
on an ordered connection.

A member with votes that meets a later restore could halt, or always join. Halting costs the operator three commands per
member. Always joining lets a restore by mistake take over a healthy cluster. It joins if the restore descends from its epoch
and it has no majority. I first forgot the second restore that `restore status` itself asks for: the other members of the first
have a majority, and the second does not descend from them. A generation that is still restoring therefore always gives way.

The guesses are deleted, except the core's check of a restored log's first entry, which still separates logs that 0.5 restored.
What is lost: before the finalization, an empty member no longer leaves a log that missed a restore by 0.5.

## Collecting answers

Admitting subscribers without feeding them would have reused the session table, but that rejects every key which the source
lacks, and those daemons matter most. Instead a restoring relay records the answer and disconnects, and the ordinary reconnects
repeat it. Answers form a set whose union is idempotent: the highest 8 positions of each generation, 48 in all, and the ids of
the reliable daemons. Clients add nothing to its size; 40,000 daemons take 7 frames (`restoring_test.cc`).

A relay's table first outlived the restore, so it could have vouched for a daemon in the next one. Each report now names the
generation that asked.

"Every up daemon has answered" is true of a source with no up daemon, where a barrier also passes at once. Such a restore counts
as incomplete.

## Counters

Raising the epoch, the command index and the pool id at `restore finish` needs a gap in a running log, which the sequencer,
the proposer's predictions and the feed would all have to handle. Only a wrong clock makes it necessary. So the offline restore
fixes the counters, and the finish refuses, printing the arguments for another restore.

## Removing keys

One command that rewrites 250,000 clients exceeds a result's size, and revoking a client deletes its assignment, which is a
fence. The tool replaces keys in batches with one that nobody holds, and the member checks that none remains. A daemon's key
could change only by `daemon.replace`, which declares its disk empty, so `daemon.set_key` was added.

The finish was first sent as a repair, which a gateway may not send. It has its own kind of command.

## The permit

A permit outside the members' directories could never be copied twice, but every existing installation script would need one
more step. It is inside them, lasts an hour, and `clustermapctl` deletes the kept copies when it first sees an epoch. A copy of
the directories that was made before the first start still works within that hour. One member's permit suffices, so a renewal
is one command.
