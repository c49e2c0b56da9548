# One flush for each vote

## Problem

A vote synced the store and then `progress.bin`. A seal synced the store and then `epoch.bin`, and every 50th also `counters.bin`.
[That order](unsynced-progress-mark.md) keeps a power loss from looking like lost data. The floor is one flush in progress plus one
of the vote's own: with flushes of 10 ms, 15 ms at the median and 20 ms at worst, plus about 4 ms for the rest of the path.

## Design

`journal.bin` replaces the three files. It is synced with the store, and holds the mutations of that one sync, so a store that lacks
only those is repaired. Each sync also stores its sequence number in the store, and a record applies only to the store of its predecessor.

The hard case is a store without the last write, and a record that is not intact. After a power loss no vote followed that write, and all
members may be in this state at once, so they must stay intact. After damage to both files the write was acknowledged, so the member
must not vote. One checksum for the whole record cannot tell these apart. So the file is fully written at its creation, and **each
sector has its own checksum and its record's sequence number.** A disk writes a sector atomically, which 0.5 assumed too.

| The store lacks write N, and | Cause | Verdict | In 0.5 |
| --- | --- | --- | --- |
| Record N is intact | A power loss, or damage to the store | Repaired, intact | Intact, or lost data |
| A sector of record N has a lower number | The sync never finished | Intact | Intact |
| A sector of it has a higher number | Sync N + 1 began, so N had finished | Lost data | Lost data |
| A sector of its mutations is damaged | Unknown | Lost data | Lost data |
| The header is damaged, or the file is missing | Unknown | Suspect | Suspect, if unreadable or of another size |
| The store also lacks N - 1, and the header is that of N | Damage or a rollback | Lost data | Lost data |

**What remains indistinguishable:** the store loses the last acknowledged write, and the disk also returns the exact previous contents
of a journal sector that it had flushed. The same two faults, with the sector of `progress.bin`, were undetected in 0.5. Zeros, garbage and
read errors are all detected; `progress.bin` had no checksum. `member_journal_test.cc` tries each subset of unwritten sectors, and damage to each.

The first record of a process has no mutations. It ends a torn record before later ones can overwrite the sectors that prove it torn.
The first sync position is recorded after the store's sync, because the store must first hold the verdict `suspect`.

| Option | Verdict |
| --- | --- |
| Two slots, with one checksum each | Damage to the newest looks like a torn write, so the member would vote without an acknowledged entry |
| A marker after both syncs | It is durable only with the next sync, so it misses exactly the last write |
| Sync only the journal, and the store lazily | One flush on any file system, but one dropped write of one disk would lose a vote unnoticed |
| Put `published.bin` in the journal | It must be written while the store's writer is stalled, and has no size limit |
| Put `members.bin` and `revocations.bin` in it | They are not on the commit path |

## Each change

`bench/run commit --subscribers 4000 --sync-delay-ms 10`, five members on 8 cores of a busy machine, alternating runs of 8 or 10 s. Each member has one
ext4 disk whose flushes never overlap.

| Variant | p50 in ms | p99 in ms |
| --- | --- | --- |
| Before | 101, 101 | 151, 150 |
| The journal, synced by a second thread | 71, 69 | 92, 87 |
| **All changes** | **21, 20, 21** | **30, 29, 30** |
| All but the shared flush | 36, 37, 36 | 47, 48, 49 |
| All but the deferred sync of `published.bin` | 46, 45, 47 | 69, 63, 65 |
| All but the zeros for slow writes | 38, 38, 36 | 51, 50, 47 |
| etcd, at its leader | 43, 43, 43 | 94, 92, 93 |

With flushes of 2 ms, the p99 fell from 30.8, 28.1 and 26.2 ms to 16.6, 15.9 and 15.9. etcd had 17.0, 16.4 and 16.7.

On an idle machine of 32 cores, with the reference map, in three alternating runs of 10 s (5 s for the throughput):

| | Before | After | etcd, beside the latter |
| --- | --- | --- | --- |
| Flushes of 10 ms, p99 | 148, 146, 148 | **26.1, 27.8, 27.4** | 95.0, 87.2, 89.9 |
| The machine's disk, p50 | 3.65, 4.08, 4.38 | 3.23, 3.36, 3.89 | 1.71, 1.77, 1.78 |
| The machine's disk, p99 | 7.4, 8.1, 8.6 | 6.9, 7.2, 13.3 | 3.0, 3.2, 3.0 |
| Commands/s with 1,000 writers | 19,223, 19,539, 18,099 | 18,431, 16,800, 19,207 | |

With slow flushes the p99 is 0.30 of etcd's. **On a fast disk it is still 2.4 times etcd's:** the second sync cost only about 0.5 ms
there. The 13.3 ms was not traced. The median throughput is 4% lower, within the spread; each write up to 247 KiB is now written twice.

The wrong guess was that concurrent syncs suffice. They do if delays are injected into `fsync()`, where they overlap perfectly. A trace on a device showed
three more causes:

1. **A device runs one flush at a time.** The second of two concurrent syncs waits for the first. On one ext4 file system, the journal's
   sectors are therefore written with `sync_file_range()` before the store's `fdatasync()`, whose flush covers them. That holds only for an overwrite in
   place, so every other layout uses the thread.
2. **`published.bin` sustained itself.** Once a seal takes 20 ms, each epoch is appended to it and synced, with two flushes. That kept
   seals above 20 ms. Its sync now starts only when the store is slower than it. Publication never waited for that sync, and the time in
   which a power loss drops a record grows by twice the sync's duration, at most 250 ms.
3. **The write-ahead log stopped filling itself with zeros,** because slow syncs make large writes. Each sync then needed a second
   flush for metadata, which made the writes larger still. It now also fills while it grows by less than 16 MiB/s.

The row without the shared flush stands for one disk with another file system. Two slow disks, one of them for `data/`, were not measured.

## Release 0.5

A member writes the old files, in series, until its store has a generation. While `progress.bin` exists it is the record, so its removal is
the atomic switch. An export, an adoption and a restore first repair the store, because they separate it from its journal.
