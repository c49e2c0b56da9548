# One copy of the map per machine

Status: partly superseded by [Memory under limits](memory-limits.md). Commit: bf9b63c.

## Problem

Every subscriber held, received and verified the whole map: 25 MiB and 0.8% of a core each. A member held 15 copies, which at
10 times the reference map was 11.3 GiB for five members and 8 to 11 s until the first write after their restart. The store
must let readers that are not trusted use one copy, without a lock or a write, and keep a saved map valid indefinitely.

All figures are from a busy machine: 32 EPYC cores shared with other builds and tests, at load averages of 25 to 110.

## LMDB or our own tree

`store-benchmark`: 84,000 records, 2 Zipf writes per epoch, LMDB 0.9 on tmpfs with `MDB_NOSYNC` and `MDB_WRITEMAP`. Both
compute the digests. Three alternating rounds.

| | Own store | LMDB |
| --- | --- | --- |
| Size after a load | 11.7 MB | 11.4 MB |
| Epoch, median, µs | 2.6, 2.3, 2.5 | 8.4, 7.9, 7.5 |
| Epoch, mean, µs | 10.4, 11.6, 12.3 | 8.7, 8.2, 8.0 |
| The same in an earlier run | 8.1, 8.6, 9.2 | 11.7, 12.4, 13.4 (minutes apart) |
| Epoch, p99, µs | 74, 74, 78 | 13, 12, 12 |
| Uniform lookup, ns | 660, 676, 608 | 799, 1,027, 849 |
| The same at 10 times the map | 1,510, 1,190, 1,078 | 2,005, 1,940, 1,926 |
| Growth of the current files per epoch while a reader holds an old one | 0.6 to 2.0 kB, until the next compaction | 28 kB, without limit |
| A reader that writes nothing | Yes | No: without the reader table (`MDB_NOLOCK`), its epoch is overwritten |

Speed does not decide: the means are equal, because compaction costs what LMDB spends on copying 4 KiB pages. The last two
rows do. A VM that saves one `ClusterMap` would grow LMDB by 170 MB per minute, and every VM would need write access to the
lock file. A fenced reader would also keep seeing new epochs.

A wrong guess: an append-only tree was expected to be several times cheaper per epoch. Only its median is. Two thirds of
its mean is compaction, much of that the kernel allocating and zeroing pages.

## Design choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| How an agent avoids a second copy | Publishing moves a private segment to a memory file at the same address, so the session's own records become the store: 7 to 10 ms once per snapshot | A writer with a tree of its own: twice the memory and hashing. A process-wide switch to shared allocation |
| When to compact | Each change copies 8 times what it appends, and changes behind the cursor go to both trees. It is part of `RecordSet`, so private sets need nothing else | All at once: about 20 ms on the delivery path, and 10 times that for a large map. A thread: it needs a replay log, and the C API has no thread |
| A fence | A new extent: 0.3 to 0.5 ms at either size | Copying the segments: 10 ms, or 116 ms at 10 times the map |
| Indexes | Flat, position-independent arrays in the section's segment, which placement reads in place | As records: 19 more lookups per placement. In segments of their own: 7 mappings per reader instead of 4 |
| A reader's reference count | Each thread builds its own state from the header and reuses it | One shared count, which with a mutex gave 0.3 to 0.4 times the speed of a saved map |

Compaction is thus not entirely off the delivery path: it is the p99 of 75 µs above, against a budget of 30 ms.

`client-benchmark`: attaching and the first lookup take 0.12 to 0.19 ms. `get_map()` and `locate_object` on 8 threads reach
0.86, 0.94, 0.92, 0.80, 0.99 and 0.87 times a saved map when attached (0.78 to 1.14 at 10 times the map), and at least 0.91
when direct. With 8,100 readers in a process, `get_map()` takes 21 to 32 ns, or 135 to 210 ns for a new epoch.

## Members

| Five members, 10 times the map (`bench/replica/run large-map`) | Before | Three rounds |
| --- | --- | --- |
| PSS, GiB | 11.3 | 2.20, 1.45, 1.44 |
| With the shared pages that no process has mapped, GiB | | 2.21, 1.88, 1.85 |
| First write after a restart, s | 8 to 11 | 2.3, 2.9, 3.1 |

The first column was measured earlier, on an idle machine. During 900,000 commands at full speed, memory stayed between 1.6
and 2.6 GiB.

Workers had a hash table, because the old tree with its digests was slower. They now read the replica's tree and install
nothing, so the zygote holds no records and executors are no longer renewed to restore sharing.

| | Hash table in each worker | Shared tree |
| --- | --- | --- |
| First result of a new worker, ms | 184, 186 | 27, 29 |
| Commands/s of five replicas, alternating | 16,010, 25,542 | 21,443, 27,808 |
| The leader's event loop per command, µs | 28.0, 26.8 | 27.6, 25.8 |
| `worker_benchmark`, pipelined `client.grant`, µs | 11.1, 10.1 | 18.1, 15.3 |

The last row is no longer comparable: the benchmark's driver now applies each result to its records, as a replica always
did, and takes more CPU time than the executor.

## An agent's cost per epoch

200 real agents took 62 to 81 µs per epoch, where the spike took 41. The profile is flat, with samples on the first
instruction of small functions, which suggests TLB and cache misses after each wakeup.

| Share of an agent's time | First version | With prefetches, one search less per deletion, and no work for unchanged sections and pools |
| --- | --- | --- |
| Applying and verifying | 13.2% | 11.3% |
| Indexes | 6.3% | 5.7% |
| Publishing | 1.7% | 1.7% |

The changes were measured only together, in one run each, and the second run had more wakeups per epoch, so the gain is an
upper bound. The rest is the scheduler (22%), TLS (10%, mostly OpenSSL's parameter lookups), `recv` (9%) and Protocol Buffers
(10%). Fewer epochs per second gain more than any store could.

## What went wrong

- The slowest epoch took 9 ms: whoever released a replaced segment last freed its pages. A thread of the writer now does
  that 250 ms later. A reader still pays for unmapping the pages that it has touched, up to 15 ms at 10 times the map.
- A subscriber verifies a batch of epochs before the agent sees the fence among them, so the later epochs were already in the
  fenced reader's files. Starting an extent now erases what is not published.
- A paused relay's backlog kept every generation in memory. It is now dropped after two.
- PSS first showed 0.5 GiB after a restart, less than five copies of the map. It omits the pages of a memory file that no
  process has mapped, so the benchmark adds them.
