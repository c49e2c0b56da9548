# The store

Status: current. Commit: 66d6dd0.

## Problem

A replica must sync the log without stalling its event loop, keep millions of results and epochs in bounded space,
restart within a second, and know when its own disk cannot be trusted.

## Decisions

**One RocksDB behind a three-method interface.** Everything above `store::Database` (row layout, trimming, snapshots)
does no I/O, so the simulator runs it too. The log and the state share one write-ahead log, so a crash loses a suffix of
both and no recovery has to reconcile two files.

**All writes are on another thread, not only `fsync`.** A write can block on a slow disk as well. `WriteBuffer` shows
unwritten rows to reads. Only Paxos writes and seals are synced; the rest is recomputed from the log.

**An epoch is published after its local sync.** Otherwise a member could serve epoch N, lose power, and serve N-1
without quorum. The price is one `fsync` per epoch, 0.3 ms here. Relays [no longer wait for it](commit-latency.md).

**History is numbered, immutable rows that are equal on all members.** The first design copied whole tables from a
RocksDB snapshot into a second key space and switched over. But the log covers only minutes at 200 commands/s, so a
reboot would have cost a transfer of gigabytes. With equal row numbers, a receiver asks only for the rows that it lacks,
writes them in place and can change senders. A backup is the same stream in a file.

**Trimming writes no tombstones.** It advances a row number; whole files are then deleted, and a compaction filter drops
the index rows. Bodies and reproducers are in tables of their own, trimmed by size, so 1 MiB commands cannot shorten the
retention of request ids.

**A copy is recognized by inode and birth time,** recorded with the progress mark outside `data/`. That also catches a
restore of the whole member directory, which the mark alone would not.

## Tried and not used

A write-ahead log that is filled with zeros in advance, so that `fdatasync` writes no metadata. For 1,200-byte writes
it gave p50 0.21 ms against 0.28 ms, and p99 0.35-0.37 ms against 0.41-0.46 ms (three runs). In exchange, a torn last
write would look like corruption after every power loss. 0.07 ms is not worth that.

## Mistakes

- RocksDB's default recovery mode drops everything after a damaged record, silently. The strict mode alone would be
  wrong too: if a power loss damaged the end of all five logs, all five would start empty. A damaged store is now kept,
  and its readable prefix is used as a suspect disk.
- A restored cluster counted incarnations from zero. One member that returned with its old disk then showed the others
  higher progress marks than their own, and the healthy majority declared itself rolled back and stopped, in 4 of 8 runs
  of the test. A restore now starts incarnations from the clock.
- `GetEpochs` parsed, copied and encoded each delta on the event loop; a reply of 1 MiB took 40-170 ms on a busy
  machine. Deltas now leave as stored bytes.

## Measurements

32 virtual cores, five members on one disk, nothing else running. `bench/replica/run restart`, three runs, with 1.05
million commands of history, 1% of them poison:

| From process start to | Seconds |
| --- | --- |
| First write, five members | 0.70-0.79 |
| First write, three members (2 s of it is the wait for the other two) | 2.48-2.55 |
| Quorum on a member with an empty disk | 4.9-5.5 |

One soak on a busy machine, with lowered limits: `bench/replica/run soak --rounds 9 --setting retained_results=700000
--setting retained_command_bytes=268435456 --setting retained_epochs=1000`. Each round is 500,000 commands and 200 MB of
large bodies, which compress well. One subscriber reads nothing throughout. All three limits are passed by round 3.

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Store, MiB | 113 | 146 | 141 | 175 | 157 | 163 | 161 | 185 | 160 |
| Replica memory, MiB | 129 | 154 | 160 | 162 | 160 | 168 | 158 | 171 | 163 |
| Member memory, MiB | 425 | 467 | 483 | 490 | 500 | 508 | 498 | 513 | 503 |
| Restart of one member, s | 0.70 | 0.75 | 1.29 | 0.67 | 0.61 | 0.65 | 0.71 | 0.74 | 1.80 |

One soak with the default limits, on a busy machine: `bench/replica/run soak --rounds 24`, or 12 million commands. The
limits on results and on bodies are passed by round 10. The store then grows more slowly and falls back in round 22,
probably when the deltas reach 2 GiB. The limit on the number of epochs was not reached. No role restarted.

| Round | 1 | 4 | 8 | 10 | 12 | 16 | 20 | 21 | 22 | 24 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Store, MiB | 123 | 370 | 720 | 814 | 906 | 927 | 1,034 | 1,181 | 946 | 980 |
| Replica memory, MiB | 150 | 172 | 167 | 160 | 172 | 169 | 170 | 178 | 169 | 158 |
| Restart of one member, s | 0.88 | 0.84 | 0.83 | 0.70 | 0.64 | 0.87 | 0.77 | 0.91 | 0.73 | 0.89 |

## Syncing, scrubbing and downloads, as of release 0.3

A separate thread writes it, so a slow `fsync` never stops the replica's event
loop, and all writes that arrive during one share the next. The records are in memory. Results and past epochs are read on
the event loop, so a disk that is slow to read delays that member. So is a repeated request id; a filter of 4 MiB
recognizes most new ones.

A member's gateway and controller get an epoch only after its own disk has synced it, so it never answers a read from an
older epoch after a restart. That sync waits up to 10 ms to share the `fsync` of a later command, unless a read needs it
or the epoch holds a fence, a revocation or a cluster operation. Relays get the epoch as soon as a majority has stored
it, because a subscriber never goes back by itself. A slow disk therefore delays the reads of that member, but no write
and no subscriber. After a delay of 2 s the member reports that it is stale.

Every read verifies checksums. A background thread also reads the whole store at 4 MiB/s, after each start and then
with a pause of one hour between passes. After an I/O error the member reads all its files before it rejoins. A sector
counts as unreadable if it fails four times in 3 s while the disk takes writes; a transient error, or a disk that fails as
a whole, costs no data. Keep `data/damaged-TIME/` until you replace the disk: it occupies the
bad sector.

A member that is further behind than the retained log downloads a snapshot: the history rows that it lacks, then the
records. It requests one chunk at a time, and only while its disk keeps up. A change of leader does not interrupt the
download, and a change of sender repeats only the records.
