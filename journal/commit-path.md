# The commit path: admission, wakeups, and what is left

Status: partly superseded by [Commit latency: hop by hop](commit-latency.md) and [Commit throughput: batches, the fuel bound and the leader's loop](commit-throughput.md). Commit: 66d6dd0.

[commit-latency.md](commit-latency.md) and [commit-throughput.md](commit-throughput.md) continue this entry, and replace its
fuel bound and its conclusions.

## Problem

On an idle machine, version 1 had a commit p99 of 5.0 to 5.5 ms and 20,000 commands/s, against etcd's 3.2 to 4.1 ms and
47,000. All figures below come from a **busy machine** (load average 30 to 300 on 32 cores) without hardware counters.
Compared builds ran at the same time, each on its own cluster, with the load of `bench/run commit` or `throughput` for 4 to
6 s. CPU time and wakeups are the sums of `/proc/PID/task/*/schedstat` over five members, for each command.

## The fuel bound had cut throughput to less than half

The leader admits commands by their fuel limit. A command with dependent records (`pool.delete`, `daemon.remove`,
`host.move`, the token commands: 2.5% of the reference mix) has the largest limit, because the records may grow between its
dry run and its turn. Only one fitted, until its result was installed, so the log moved about 40 commands per commit.

| Build | Commands/s in two concurrent runs | CPU time per command, µs |
| --- | --- | --- |
| Version 1, without the bound | 6,588; 5,240 | Not comparable: the script missed its replaced executors |
| The largest limit counts until the result is installed | 2,985; 2,556 | 1,370; 1,319 |
| The largest limit counts until the leader's worker has executed the command | 7,738; 5,668 | 696; 770 |
| The same, but with the dry run's estimate and a floor of 4 million | 9,473; 6,371 | 632; 680 |

The last two rows also have the changes of the next section, a default bound of 190 million instead of 133, and a smaller
limit for small commands. The first build reached 7,500 with only its bound raised to 10 billion, and 2,765 beside it.

The third row is what we do. The limit stands for work that is unknown; after one execution it is known, and the same on
every member. A fault keeps its limit, so nothing more follows it before its flow is charged. An executed command counts as
at least 50,000 units, so that the leader is at most 3,800 commands ahead of slower workers.

The fourth row (commit e91ef5c) is 12 to 22% faster, but bounds nothing when a gateway lags. Of ten endless loops sent just
after the creation of their dependent records, several entered the log in at least 6 of 62 runs, each with the largest
limit at apply. With the third row, one entered in each of 76 runs. The later sections were measured with the fourth.

| Rejected by argument | Why |
| --- | --- |
| Enforce the dry run's limit at apply | A valid command would fail whenever its gateway lags |
| Let small commands pass the large ones of their flow | In a closed loop the large ones accumulate, and one per commit remains the limit |

## Wakeups

At 200 commands/s a command caused 138 wakeups, the kernel had 52% of the samples, and no function of ours had 1%.

| Change | Gain by itself |
| --- | --- |
| The executor waits in `ppoll`, not in `recvmsg`, which Linux also wakes whenever the peer reads | Workers: 13.0 to 8.1 wakeups, 1,122 to 1,044 µs |
| A write with descriptors is tried before it waits. One wait had left `EPOLLOUT` registered for the life of the connection, with the same effect | Replicas and gateways: 52.2 to 49.0 wakeups |
| A follower passes the leader's reply on before it installs and seals the results | Takes 61 µs of CPU time (median; quartiles 45 and 96) off the path of 4 commands in 5 |
| The store thread is woken after the messages are written | Takes up to five wakeups of 5 µs (median; quartiles 1 and 12) off the path |
| The leader writes to the members that wait for a reply first | On average 1.5 TLS writes fewer before the reply. Not measured |
| RocksDB's per-thread counters are off in the store thread | Their thread-local accesses had about 1% of all samples. Not measured afterwards |

None of these was visible in wall time here: the p50 of one build varied from 3.8 to 8.4 ms. Three concurrent runs against version 1 gave a
p50 of 8.7, 7.9, 7.7 ms against 9.3, 7.9, 8.5, and a p99 of 27, 28, 21 against 26, 28, 24.

## What failed

A hash set of the keys with speculative writes, to spare the executor a B-tree search that had 7% of the workers' samples
plus its comparisons: 184, 185, 187 µs with it, and 186, 180, 179 without.

## One thing at a time

With 1,000 writers, in one concurrent run:

| Variation | Commands/s | CPU time per command, µs |
| --- | --: | --: |
| Defaults | 8,162 | 579: workers 182, replica loops 174, store threads 99, gateways 95, relays 24, controllers 6 |
| `entry_interval_ms=4`, for larger batches | 7,563 | 561 |
| One relay process per member, not four | 7,219 | 472; the relays account for 18 of the difference, and the rest is unexplained |

**Wrong guess:** that the waste which can be seen in the code matters. In the leader's loop, all copying together is 6% of
the samples, which bounds the gain from serializing an `Accept` or a feed event once and from reporting hashes instead of
outcomes (a report's outcomes are parsed only when one is used). The Protocol Buffers library is 7.5%, and RocksDB's lookups
4%. The loop is 8% of the cluster's CPU time, so none of these was built.

## What bounds it

In one run, clustermap did 9,415 commands/s on 5.2 cores and etcd 18,535 on 5.8: 554 against 315 µs. Without the six
executions of each command and the gateway, which etcd does not have, 300 µs remain. Each member also executes commands one
after the other, at about 30 µs, so no build with this apply worker exceeds about 33,000 commands/s. A third of the workers'
samples are record lookups, and a third the module. etcd's rate needs execution in parallel or a much cheaper lookup.

Latency is bounded by hand-offs: a gateway's dry run, the two hops through the local replica, and result agreement add eight
to etcd's. Connecting gateways to the leader would remove two, and was not built.

From installing a seal to publishing it takes a median of 1.0 ms, mostly a second `fsync`. It stays, because without it a
member could serve an older epoch after a power loss. Overwriting a preallocated log would shorten each `fsync` (253
against 316 µs for 800 bytes), but RocksDB reuses log files only in a recovery mode that skips damaged records.
