# The client's map and cache

Status: partly superseded by [One copy of the map per machine](shared-store.md). Commit: 6b7ca59.

## Problem

A subscriber gets up to 20 epochs per second of a map with 84,000 records. Applications want immutable maps, placement needs an index of the daemons, and a restarted process must not see an older epoch than it saw before. None of this may cost time in proportion to the map at each epoch.

Figures are process CPU time from `client-benchmark`, with 10 writes per epoch, on a shared 32-core EPYC VM with load averages of 30 to 80. Keys are uniform, which shares fewer tree nodes between writes than Zipf keys would.

## Indexes

| Work per epoch | Reference map | 10 times |
| --- | --- | --- |
| Rebuild the placement and pool indexes (this step alone, one run) | 2,570 µs | 27,400 µs |
| Update them from the delta, plus parsing, hash verification, the cache and one `locate_object` (same run) | 160 µs | 198 µs |

The topology is copy-on-write in 16 buckets of hosts, so an update copies one host's daemons and a sixteenth of the hosts. That is not strictly independent of the map's size, but it is about 2% of the benchmark's profile. Copying and freeing record tree nodes is the largest part.

The first measurement showed an unexpected worst case: `authorize_client`, which a daemon calls for every request, did one lookup per prefix length. The client now counts the entries of each prefix length and skips the unused lengths.

| `authorize_client`, reference map | IPv4 (two lengths in use) | IPv6 (none in use) |
| --- | --- | --- |
| Every length | 13.2 µs | 50.9 µs |
| Lengths in use | 1.1 µs | 0.9 µs |

The price is 3 to 7 ms more at each snapshot load, to parse 10,000 blocklist keys. A prefix trie was not built: it would duplicate the blocklist and need copy-on-write too.

## Never going backwards

Epoch hashes expose corruption, but a log that has lost its tail is a valid older map. A separate high-water mark records the highest epoch that the application may have seen.

| Option | Outcome |
| --- | --- |
| Sync every epoch before publishing it | Not built: it adds a disk flush to propagation, and 100 VMs on a host would flush 2,000 times per second |
| Never serve the cache before a relay confirms it | Not built: no VM could restart during an outage of the map service |
| Write the mark without syncing, tagged with the kernel's boot id | Chosen |

With the same boot id the page cache has survived, so the mark is exact. A clean exit syncs it. Only a machine crash or a corrupt mark leaves it unknown, and then the client waits for a relay with quorum. The cache still saves the download in that case.

Snapshots are rewritten on another thread once the deltas outgrow the last one, so their amortized cost follows the deltas.

## Bugs that the tests found

- A cache that was written with all sections loaded for a client that asked for fewer, because the decoder falls back to the records' own digests. The additional records would never have been updated.
- A new client's first map could predate its own grant, because a relay sends a reused snapshot and then deltas. The example failed with "no pool named volumes", but only in sanitizer builds, which widened the interval. The first downloaded map is now withheld until the session has caught up.
