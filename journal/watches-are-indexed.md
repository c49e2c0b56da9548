# A watch costs nothing for an epoch that does not match it

**Problem.** Every epoch woke every filtered long poll, which then read it from the replica and rendered it. A principal's reads run
one at a time, so with 2,000 watches a change took 40 s to arrive.

| Option | Result |
| --- | --- |
| Wake only matching watches, and read from the replica as before | Not built. Each delivery and each return of a watcher is still a serial read, and a batch of 1,000 clients would be read 1,000 times |
| Wake every watch with a name for each epoch that writes a pool, since names depend on pools | Not built. The reference workload has 40 such epochs per second at the cell's rate |
| **Name each change once, find its watches in a hash table, and render from the recent epochs** | Chosen |

The table's keys are a kind and a prefix, so a change costs one lookup for each character of its name. The gateway keeps up to 8,192
epochs or 16 MiB, and only while somebody watches. Previous items, today's pool names, older cursors and pages above 64 KiB still use the replica.

## Measurements

`python3 -m waits watches --duration 5`: five members and the clients on 8 cores, 10,000 watches of one token on the leader, 1,000
commands/s that each change a watched client, with a Zipf distribution. Three alternating runs; both have `max_connections` 16384.

| | Before | After |
| --- | --- | --- |
| Changes of 5,000 that had arrived 3 s after the load | 1, 1, 1 | All |
| From the scheduled command to the watcher, p99 | | 29, 38, 30 ms |
| The same, maximum | | 52, 57, 44 ms |
| From the command's answer, p99 | | 16, 19, 15 ms |
| Added cores of the leader's gateway and replica | 0.21, 0.11, 0.23 | 0.02, 0.14, 0.07 |

Commits alone have a p99 of 27 to 51 ms there, which is the floor of the second row.

**Cost.** The default of `max_connections` rose from 4,096 to 16,384, because one principal may use three quarters. A connection takes
74 KiB, largely the fixed buffers of Asio's TLS stream: the gateway has 758 MiB with 10,000 watches, and would have 1.2 GiB at the limit. The relays' own TLS socket
holds no buffer while idle, and could replace that stream.
