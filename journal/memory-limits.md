# Memory under limits

Status: current. Commit: c2a8e94.

## Problem

A segment reserved 8 times its size, at least 64 MiB, as writable memory. `RLIMIT_DATA` counts that, `mlockall()` populates
it and a core dump allocates it. Several lists were bounded by their length, while each element could hold a whole map.

One member and one host on a machine with a load average of 90, a map of 291 MiB (520,000 fences with random names), one
run each:

| | 0.2 | Now |
| --- | --- | --- |
| Restart under an `RLIMIT_DATA` of 2 GiB | Crash loop on `mmap` | Quorum in 3.3 s; the replica peaks at 590 MiB |
| Private memory of 4 relay processes, from 52 MiB, after 8 clients with 4 sets of sections | 746 MiB | 157 MiB |
| Time for 4 of those downloads at once | 4.0 s, 3.3 s | 7.1 s, 6.2 s |
| Private memory of each reader after its agent is killed | 304 MiB | 1 MiB |
| Address space of an attached reader | 675 MiB | 455 MiB |
| Snapshots that a new agent takes in 80 s, with a tenth of a core and about 3.8 MiB/s of writes | 11, and it stays at the first one's epoch | 1; the relays peak at 140 MiB |
| Agent, resident and peak | 329, 422 MiB | 328, 422 MiB |

The store's address space is 3 to about 4 times the contents, depending on when the segment last grew: one direct client
peaked at 1,516 MiB, and another at 636 MiB.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Unused capacity | `PROT_NONE`. The header gains each segment's used size, and a reader calls `mprotect` once per 512 KiB. 0.2 ignores the field, and leaves it 0 | Files that grow: readers of 0.2 require the size seal. `MLOCK_ONFAULT`: a later `mlockall(MCL_CURRENT)` overrides it |
| Readers without an agent | An overlay: `mremap` duplicates the shared mappings, and changes go behind them. When it is full, only the changed nodes move to the next one | A longer wait for the agent: daemons would be stale. An overlay with ordinary compaction: by estimate, garbage would force the copy within minutes |
| The ninth extent | Merge the two smallest adjacent ones, and compact once that exceeds 4 MiB. In the unit test, 100 fences each copy under 1 MiB of a 32 MiB section, where 0.2 copied all of it | Always replacing the last extent: its cost grows with each fence. More extents: a new layout |
| Snapshots in a relay | Cache the first 32 MiB (8 MiB for a subset of the sections) for 10 s, and encode the rest for each download, a chunk per slice. The reference map fits. It costs the doubled download time above | Sharing chunks between the sets of sections: still a compressed map for each process |
| A slow download | Keep its deltas, up to the size of the map: enough exactly if the receiver is faster than the writes. The subscriber also left a relay after 30 s of chunks | Deltas between the chunks: a change of the protocol |
| Checkpoints of past maps | Drop those that keep over 16 MiB of replaced segments. The rewind serves instead | |

## What went wrong

- The callback queue was the first suspect for a reader that pinned 7 maps. It was the 7 checkpoints for past maps.
- An agent indexes a copy of each epoch. If only that copy lacked room, each epoch compacted the section again. The first
  fix, which counted the index as contents, made it worse with the smaller segments: 1,579 generations in 2,000 epochs,
  against 311 in 0.2. Now the original also needs room for the index.
- Ten fences at full size did not show the stall of 0.2: an extent is replaced while less than a page has been written.

## Concurrent downloads (b082f00)

Each download encoded the rest of the snapshot for itself, about 0.9 s of a relay's CPU time. Each chunk now has a weak pointer
to the next, and the 32 MiB are the first 16 MiB and the latest 16 MiB, so downloads that stay within that distance share the
encoding. `python3 -m limits downloads`, 340 MiB of random fences, two runs of the three releases side by side at a load
average of 70 to 250:

| Relay processes | | 0.2 | 0.3 | Now |
| --- | --- | --- | --- | --- |
| 1 | 4 downloads, s | 2.0 to 2.8 | 3.9 to 5.8 | 2.2 to 3.2 |
| 1 | 8 downloads, s | 2.9, 4.3 | 8.1, 9.9 | 3.5, 3.5 |
| 1 | Private memory, MiB | 102 | 49 | 48 |
| 4 | 4 downloads, s | 1.9 to 3.7 | 2.5 to 3.4 | 2.2 to 2.5 |
| 4 | 8 downloads, s | 2.0, 3.8 | 3.5, 4.3 | 2.5, 2.7 |
| 4 | Private memory, MiB | 410 | 192 | 157, 192 |

0.2 never drops its snapshot, so most of its groups encode nothing. A download that starts much later still encodes for itself.

## A host at the budget

`python3 -m limits host`: an agent and 30 subscribers. Peak MiB of their private memory, page tables and the used part of
every mapped generation, sampled four times a second, one run each.

| | 608,000 random fences | 2,960,000 clients | 3,720,000 short fences |
| --- | --: | --: | --: |
| Download and attachment | 693 | 440 | 457 |
| Two compactions | 1,036 | 1,247 | 1,210 |
| Two more, with a further subscriber paused before each | 1,559 | 1,856 | 2,166 |
| After the agent is killed | 468 | 523 | 527 |
| The agent's restart | 985 | 970 | 989 |

The derived 1.5 GiB holds while every subscriber runs, and paused ones need the two further copies.
