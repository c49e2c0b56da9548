# A whole fleet downloads the map

Status: current. Commit: 3d00ace.

## Problem

After a restore, or a start without caches, 2,200 agents each need a snapshot: 84,000 records, 2.6 MB compressed. On one
machine of 32 cores that took 36 s, and 27.7 s when only 5 agents in 16 downloaded. The targets are 10 s and 6 s. The
earlier guess was bandwidth, but all snapshots are 5.7 GB and no relay was the limit. It is CPU time, which a real fleet
spends on 2,200 machines, where each takes a tenth of a second.

## Roofline

The members and the reference load's deltas take about 10 cores throughout, which leaves 22. The members need 1.2 s to start.

| For each agent, estimated | ms | For all, in s of 22 cores |
| --- | --: | --: |
| SHA-256 of each record (14 to 17 ms in a loop on a busy machine) | 16 | 1.6 |
| zstd | 7 | 0.7 |
| 4,500 new pages for the store and the cache | 7 | 0.7 |
| Loopback TCP and TLS, parsing, the tree | 8 | 0.8 |
| 29 attachments: four signature checks and two signatures each | 17 | 1.7 |

That is 6.7 s without caches, so **6 s is below this machine's floor**. A restore needs no attachment: 5 s, or about 3 s
if hashes and pages can be saved.

## Changes

| Change | What it saves |
| --- | --- |
| The tree is built a leaf at a time from the decompressed bytes, directly in shared memory, and the cache stores the received chunks | A parse into strings, a search for each record, a copy of the store, and a second encoding. Not timed apart. An agent's whole start was over 110 ms, and its download is now about 50 ms (busy machine) |
| A snapshot is merged with the held records, and only the differences are written. If over a quarter differs, it is decoded again on its own | The hashes, the new pages, and a new generation for every reader. With 450 agents on 8 busy cores, a restore went from 9.8 and 10.1 s to 7.4 s, of which 3 s are the members' start |
| Subscribers wait on the socket of an agent that has no relay | 64,000 connection attempts each second, and up to 1 s of backoff |
| A thread keeps decoded certificates | OpenSSL 3.0's decoder, an estimated half of an attachment. The simulator's 4,000 subscribers of one thread gain more from this than a real process with one |
| The simulator no longer walks the epochs that a restore skips | 2 ms for each host or direct subscriber. At 64,000 that is 128 core-seconds, probably part of the 130 s that a direct restore once took |

The differences are applied only after the last chunk, because a reader that this snapshot fences can see what is appended
to its mapping until then.

## Measured

Idle machine, one run each, with every agent downloading.

| | Without caches, s | Restore, s |
| --- | --: | --: |
| With the first change | 30.5 | 21.1 |
| With all but the merge, and `perf` running | 14.9 | 17.1 |

In the first run the readers spent 42 of 61 core-seconds in libcrypto during the first 6 s, and nobody was attached before 19 s.

In the second, the downloads without caches ended after 7.9 s, with no idle CPU. The attachments took the rest: 73
core-seconds, 29 each in libcrypto and the kernel, in 16 single-threaded processes, while up to 45% of the machine was idle.
In the restore the agents took 266 core-seconds in 10 s: 81 to clear new pages, 73 elsewhere in the kernel, 44 in libcrypto,
34 in our code and 15 in zstd. Clearing a page took about 7 us, because the hypervisor backs memory on its first use, and the
old map stays until the new one is complete. That profile led to the merge.

## Not kept

- Padding each record by hand for one call of the hash function: 17.4 to 14.4 ms for a map, 4% of a download.
- Suspected: agents abandon snapshots, because the restore counted three feed starts for each. Those were their moves to
  standbys while the members were being killed. The defect exists on slow links, and is fixed ([failover](failover.md)).
- A delta across the jump in epoch numbers would spare a restore the download too, but only for subscribers that are not
  ahead of the backup, and the restored store would need the old history.
