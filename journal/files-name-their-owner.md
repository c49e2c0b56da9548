# A member's file names its owner, and is durable before it counts

## Problem

Models that followed the runbooks with power losses destroyed every store of a cluster (S1), made a member vote on another's
store (S2), and crash-looped a moved one (S4). A member trusted whatever it found in its directory: RocksDB takes existing files
for durable, and the acceptor overwrote the stored member id. Permits were files, so their copies were permits too (A4).

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who makes a copied file durable? | A `sync` in each runbook leaves a window in which tar has deleted the live file, and does not help an operator's own scripts | `clustermapd install` extracts beside the destination, syncs and renames. The node also syncs all its files at each start, and its configuration on each change |
| Which files of the store are synced at a start? | Only those of an adopted store misses `rsync` over an original, and stores that 0.6 has just moved. `syncfs` waits for all other writers of the file system | All of them, on 32 threads, so that they share the device's flushes |
| Where is a store's owner? | Its Paxos state has the member id in every release, but reading it replays the write-ahead log | `LOCATION` has the cluster and the member. If it does not name this member, the Paxos state decides, read-only |
| What does a mismatch do? | Archiving the store and starting empty would lose a majority's votes when disks are swapped | The start is refused, and nothing is written |
| How does an export start only once? | An expiry only bounds the window. Peers expose a second start of a minority, but not of all members | The destination creates a file, whose inode and random contents the permit names, and which the first start deletes |
| How does a first start happen only once? | Making `member permit` a step of the installation is worse than before: a script that is run again would permit again | A permit names its own inode. `consume-permit` spends the original in `cluster/`, and only then does the runbook issue one on a member |

Two installations from identical copies give the members identical inputs, so no fix for A4 can do without a step that
consumes something outside them. Both runbooks therefore gain one command.

Release 0.6 still opens all of these files. It skips the new fields of `LOCATION`, and the end of the journal's header. When it
writes the journal, it zeroes the owner, which then counts as unknown.

## What remains

- `member adopt` and `member permit` are declarations, and a false one looks like a true one.
- An export that 0.6 wrote names no destination and no files, so it keeps that release's rules for its 24 hours.
- Where a file system stores no birth times, the identity of a store or a start permit is only an inode number.
- Agents have no `clustermapd`, so their runbook syncs the file system instead.
