# The cost of a reweight among many hosts

Status: current. Commit: 3924427.

The topology index had 16 buckets of hosts, and a change copied its bucket: 140 kB at 40,000 hosts. A compaction copies 8
bytes for each appended one, so an agent moved over 1 MB for an epoch of one record. Libraries up to 0.3 read those 16
arrays in the agent's memory, so the layout could not simply change.

| Option | Result |
| --- | --- |
| The 16 spans as a piece table, which old libraries could read | By estimate, random changes make the pieces equally large again. Not built |
| A tree of changed hosts over unchanged buckets | Logarithmic for a reweight, but not for a new host, and every reader needs a second lookup. Not built |
| Each of the 16 becomes a table of buckets with 128 to 256 hosts on average | A bounded epoch, but placement took 66 against 51 µs at 40,000 hosts, and 218 against 146 µs at 100,000 |
| The same, with the hosts' hashes in an array after each bucket | Chosen. Placement scans 8 bytes for each host instead of 56 |

The guess was that a mispredicted loop exit for each bucket would cost placement 4%. The probable cause of the 30 to 50%
is that changed buckets lie all over the segment, so the hardware prefetcher starts again at each.

`topology-benchmark`: CPU time in µs, three runs at a load average of about 25 on 32 cores. An epoch includes its hash,
the record tree and the publication. The layouts alternate for placement, and the least of 200 rounds counts.

| Hosts | Epoch, 16 buckets | Epoch, split | Placement, 16 buckets | Placement, split |
| --: | --: | --: | --: | --: |
| 200 (never split) | 4.5 to 5.8 | 4.3 to 5.5 | 0.58 to 0.60 | 0.58 to 0.60 |
| 8,000 | 49 to 67 | 37 to 54 | 4.1 | 3.5 to 3.6 |
| 40,000 | 438 to 500 | 44 to 55 | 29 to 41 | 17 to 28 |
| 100,000 | 1,135 to 1,203 | 46 to 69 | 92 to 119 | 54 to 87 |

The reference map gains nothing: its buckets have 12 hosts.

## Old libraries

A new layout version would send every old library to a direct connection, and a required feature would leave the default
slow. Instead a library declares the layout in its hello. At the first hello without it, the agent publishes its epoch
again with 16 buckets, and keeps those until it restarts. The number of buckets is in the upper half of the old host
count, so a new library reads an old agent's index unchanged.
