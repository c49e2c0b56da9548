# Applying at accept time, and the cost of a commit

Status: partly superseded by [Commit in one round trip](one-round-trip.md). Commit: 2d9c2c6.

## Problem

A command needs two log entries, one for itself and one for its result. In sequence, that is two rounds of `fsync` where
etcd has one.

## Options

- **After commit:** execute when the Commands entry is chosen.
- **At accept time:** execute when the entry arrives, and report at once, before the acknowledgement. The leader
  proposes the Results entry while the Commands entry is still unchosen; the chain hash makes that safe. Nobody waits
  for the Commands entry alone, so its `fsync` is deferred by up to 3 ms, and one `fsync` covers both entries.

Sending results with the acknowledgement was the first idea and was not built: the acknowledgement waits for `fsync`, so
the two would still be in sequence.

`bench/replica/run commit` (200 commands/s) and `throughput` (1,000 writers) submit on the local sockets, without
gateways. 32 virtual cores, nothing else running, three alternating runs:

| Setting | p50, ms | p99, ms | Leader CPU per command, ms | Commands/s |
| --- | --- | --- | --- | --- |
| Defaults: at accept time | 2.57, 2.57, 2.26 | 4.18, 4.42, 4.05 | 1.5-1.7 | 39,200; 40,700; 42,000 |
| `apply_at_accept=0` | 3.55, 3.46, 3.59 | 5.48, 5.43, 5.81 | 1.9 | 36,800; 38,200; 37,900 |
| `seal_interval_ms=50`, not 10 | 2.43, 2.37, 2.50 | 4.04, 4.23, 4.02 | 1.3-1.4 | |
| `entry_interval_ms=0` | | | | 37,800; 38,000; 38,100 |

Accept time is the default: it saves 1 ms and costs nothing. The other design stays behind the setting.

## The wrong guess

The design assumed that `fsync` dominates. On that machine it takes 0.28 ms. The rest is about twelve hand-offs between
threads and processes (submitter, follower, leader, follower, worker, follower, leader, follower, store thread, and
back), each a wakeup of an idle virtual CPU. At 200 commands/s, 47% of the leader's event loop is kernel time.

## Other changes

These were measured on a busy machine, so only large differences mean anything.

| Change | Gain by itself | Runs |
| --- | --- | --- |
| jemalloc instead of glibc's allocator | Leader's event loop from 50 to 31 us per command (tcmalloc 30, mimalloc 28) | 1 |
| Arenas, reused messages, and hash maps for ordered ones | From 33.5 to 30.8 us, close to the noise | 1 |
| At most one entry of each kind per millisecond | At 3,000 commands/s, from 305 to 199-257 us; without it the leader saturated once | 2 |
| Longer seal interval above 5,000 commands/s | A fixed 50 ms gave 15,900 commands/s end to end against 12,700. The adaptive form was not measured alone | 1 |
| `busy_poll_ms=1` | p50 lower by 0.3-1.1 ms, no consistent gain at p99, for 0.7 cores more in all. Off by default, because the relays need the cores | 5 |

## Against etcd

End to end through the gateways, with all command families (`bench/run commit` and `throughput`), on the busy machine:

| | clustermap | etcd in the same round |
| --- | --- | --- |
| Commit p50, ms | 2.99, 4.27, 3.96, 4.50 | 2.24, 2.57, 2.88, 2.95 |
| Commit p99, ms | 5.2, 11.0, 12.4, 13.3 | 6.2, 7.0, 15.0, 7.7 |
| Commands/s | 20,400; 6,900; 6,700; 10,200 | 40,700; 9,100; 12,600; 25,400 |

Both goals, etcd's latency and its throughput, are missed. The limit is the leader's event loop, 90% busy at 18,500
commands/s, with a flat profile: installing, sealing and publishing records take 29%, system calls and TLS 25%, parsing
8% and the request id lookup 5%. The next limit is the apply worker, at about 28 us per command, or 36,000 commands/s.
Not tried: a second thread for the record set and the feeds, TLS off the loop, and reports that carry only hashes.
