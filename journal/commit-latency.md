# Commit latency: hop by hop

Status: partly superseded by [Commit in one round trip](one-round-trip.md). The first two changes were
[withdrawn](older-epoch-after-power-loss.md). Commit: 66d6dd0.

## Problem

At 200 commands/s the commit p99 was 1.3 to 1.56 times etcd's, and commit and seal were half of the propagation time at
2,200 connections. [commit-path.md](commit-path.md) had blamed the number of hand-offs.

## One command, from the scheduler's trace

`perf record -a -e sched:sched_switch -e sched:sched_waking`, a command at a follower's gateway with no other in
progress, in µs. Busy machine, before the changes.

| Hop | Ends at | Of which waiting for a CPU |
| --- | --: | --: |
| The gateway reads the request | 240 | 107 |
| Dry run | 590 | 53 |
| Gateway, then the local replica | 1,000 | 192 |
| The leader admits it and sends the first `Accept` | 1,270 | 47 |
| A follower accepts it, and its worker executes it | 1,710 | 101 |
| The follower reports, and the leader proposes the result | 1,900 | 45 |
| Write and `fsync` on three members | 2,630 | 5 members share one disk |
| The leader installs and seals, then replies | 2,860 | 10 |
| Local replica and gateway | 3,160 | 101 |
| Second `fsync`, then the relays are written | 3,620 to 4,100 | |

**Wrong guess:** that wakeups dominate. Seventeen of about 50 µs are a quarter of the time. Most of it is code that runs
with cold caches: a dry run takes 300 µs here and 15 under load, and one command costs the five members 11 ms of CPU time.

On the idle machine the trace shows a second cause. Its kernel packs a light load onto about five virtual CPUs, and a
woken follower preempts the leader between two sends, in one trace for 300 µs. Work that nobody waits for therefore delays
the work that somebody does, and five executions and five stores count although only two and three are needed.

## Changes

The gains are read from traces and profiles of a busy machine. None is large enough to be seen alone in a p99 there.

| Change | Gain by itself |
| --- | --- |
| Relays get a seal when it is chosen | The second `fsync` leaves propagation: 0.7 to 1.2 ms in the traces, and a p50 of 2.3 ms for the slowest member at 2,200 connections on the idle machine |
| That `fsync` waits up to 10 ms for the next command's | A quarter of the store threads' CPU time (2,619 to 1,941 µs per command, with the zeros below) |
| The reply and the commit notification leave before the writes are installed and sealed | About 100 µs, also for each follower's own installation |
| A Bloom filter answers for new request ids | 2.8% of the leader's loop, about 40 µs, all of it on the path |
| Periodic barriers use the regular heartbeat | 1,200 of the leader's 6,000 messages per second, by count |
| Peers are checked against revocations only when those change | Not measured |

The price of the first two is a gateway whose records lag by up to 10 ms. A test that revoked a token and expected a
refusal got a rejection, so seals of fences, revocations and cluster operations are synced at once again.

## Result

`bench/run commit` on the idle machine, without steal, in ms. The target of 1.25 is **missed**.

| Build | p50 | p99 | etcd's p50 | etcd's p99 | Ratio at p99 |
| --- | --- | --- | --- | --- | --- |
| Before (an earlier day) | 4.1, 4.2, 2.8 | 6.2, 6.5, 4.6 | 2.8, 2.3, 1.8 | 4.8, 4.2, 3.1 | 1.3 to 1.56 |
| The first three changes and the zeros, 6 s | 3.19, 3.16 | 5.15, 4.93 | 2.1, 2.2 | 3.81, 3.93 | 1.35, 1.25 |
| All changes, with the held batch below, 8 s | 3.12 | 4.72 | 2.08 | 3.45 | 1.37 |

The floor is etcd's path, which we share, plus what it does not have. In the trace the dry run with its two hand-offs
takes 0.45 ms, and execution with result agreement 0.6 ms. Together they equal the 1.0 ms by which the medians differ, and
the target allows 0.86 ms at p99. Both stay, so the remaining options are those under "Not built".

## Built and removed: holding a Commands entry for its results

Commit 3aa1985 keeps the entry in the open write batch, which saves each member a wakeup and a RocksDB write of 130 µs.
On the idle machine, one run each, the p50 and p99 were 2.85 and 4.26 ms with it, and 2.69 and 4.45 without. Probably the
early write warms the caches for the one that the `fsync` waits for.

## Built and removed: zeros in the write-ahead log

Commit 48d7caf fills the log with zeros in advance, so that an `fsync` writes no inode. Appending 1,400 bytes on the idle
machine, in µs (p50, p90, p99):

| | One writer | The third of five concurrent writers |
| --- | --- | --- |
| Append | 307, 395, 492 | 629, 789, 995 |
| Size set by `fallocate` | 304, 392, 547 | 557, 706, 794 |
| Zeros | 260, 333, 397 | 485, 585, 693 |
| Zeros and `O_DIRECT` | 245, 330, 406 | 465, 560, 683 |

That is 0.15 to 0.3 ms of 5, and mostly because the members share a disk. In exchange, recovery must parse RocksDB's log
to find a torn write, and cannot tell one from a lost sector of synced data.

## Not built

| Option | Why not |
| --- | --- |
| `busy_poll_ms=1` by default | On the idle machine the p50 falls from 3.30 and 3.26 to 2.85 and 2.83 ms, and the p99 from 5.41 and 5.22 to 4.86 and 4.91. It takes cores that 2,200 agents need |
| Gateways connect to the leader | Saves two hops of about 150 µs for four commands in five, and adds TLS and a second `Forwarder` to the gateway |
| Followers build the Results entry from their own result | Saves two hops, but the leader could then propose nothing else at that index in its ballot |
