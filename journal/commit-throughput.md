# Commit throughput: batches, the fuel bound and the leader's loop

Status: current. Commit: 66d6dd0.

## Problem

1,000 writers got 16,700 commands/s against etcd's 48,000 to 51,000. [commit-path.md](commit-path.md) had blamed the serial
apply worker.

## One thing at a time

Idle machine, 4 s each, before the changes below except the last two of their table. etcd did 48,809/s on 21 cores. CPU
times are µs per command on the leader.

| Variation | Commands/s | Event loop | Apply worker | Wakeups per command, all members |
| --- | --: | --: | --: | --: |
| Defaults | 14,506 | 69 | 37 | 4.2 |
| No bound on fuel | 15,453 | 65 | 35 | 3.9 |
| The same, with `entry_interval_ms=3` | 21,691 | 45 | 31 | 2.2 |
| The same, with `seal_interval_ms=2` | 14,243 | 70 | 35 | 4.3 |
| The same, with 6 workers per gateway | 18,809 | 53 | 33 | 3.2 |

**Wrong guess:** the worker. The leader's loop was 100% busy, and its cost followed the number of messages. A saturated
loop should form larger batches by itself, but Asio's TLS stream moves one record of 16 KiB per iteration, so the backlog
stayed in the sockets and each record paid for a whole iteration.

## Changes

| Change | Gain by itself |
| --- | --- |
| Peer connections use `TlsSocket`, and move up to 128 KiB per iteration | With the next row, sending and receiving fell from 19 to 11% of the leader's loop (busy machine) |
| An entry with many commands counts as up to three for the pacer, and a busy worker answers once per millisecond, not five times | Pacing as a whole now gains 4% (below); the worker's interval was not measured alone |
| The host enforces the admitted fuel limit | The second row above, 7%; 28% in one pair on the busy machine |
| The request filter | Lookups fell from 5.0 to 2.0% of the loop |
| A delta is encoded once for all roles | Encoding and copying it had 4.4% of the loop. Not measured afterwards |
| Writes enter the tree once per seal, in key order, and the worker gets new roots only then | Installing and sealing had 22% of the loop before and 19% after, with a new hash table of 5% |
| The worker finds its speculative writes by hash | Nothing measurable |

## Result

Idle machine, 5 s, one run each. etcd's rate is **missed**: we have 57% of it, measured an hour apart.

| Variation | Commands/s | Event loop | Apply worker | CPU time of all processes and the load generator |
| --- | --: | --: | --: | --: |
| Defaults | **27,940** | 32 | 29 | 620 |
| No bound on fuel | 27,107 | 33 | 30 | 644 |
| `entry_interval_ms=0` | 26,737 | 33 | 29 | 641 |
| `entry_interval_ms=2` | 27,409 | 31 | 29 | 599 |

Neither admission nor batch size limits it any more. The leader's loop is 90% busy and its worker 81%, and in a scheduler
trace the workers idle for about 20 ms while the loops work without a pause, probably on a seal. etcd's rate allows each
serial stage 20 µs, and would take 30 cores at 620 µs per command, so three things must each shrink by a third:

| Stage | Its profile (busy machine) | Next step |
| --- | --- | --- |
| The leader's loop | Sealing 19%, sockets and TLS 11%, copying 10%, parsing 6%; no function but `memmove` above 3.3% | Build the tree and the delta on another thread |
| The apply worker | The module 33%, lookups in the shared tree about 25%, speculative writes about 15% | A cache of records that outlives a seal, or parallel execution |
| Everything else | Gateways 88 µs, store threads and compaction 99, dry runs 54, the load generator 91 | |

The command mix and the relay count were not varied again; relays have 3% of the CPU time.

## The fuel bound

A command with dependent records counted as the largest limit, because the map may grow between its dry run and its turn.
Enforcing the dry run's limit had been rejected, since a valid command would fail whenever its gateway lags. It need not
fail: the execution ends with `fuel_underestimated`, binds no request id, and the leader queues the command again.
Estimates are ten times the need, so that takes about a tenfold growth. The bound now also holds for commands whose dry run
ended early, in a conflict.

| Option | Why not |
| --- | --- |
| Add the writes since the dry run to the limit | Those of unexecuted commands are bounded only by their fuel, about 600 each |
| The leader executes before it proposes | A fence would have to preempt that work |
| Repeat with the largest limit | Built first. The simulation (seed 1043) found that a timeout then cost an innocent principal 500 tokens, or 73 s |
| Charge the first execution as a fault | An honest `pool.delete` could be refused for its own repetition |

## Tried and not used

Transparent huge pages for the heap (`MALLOC_CONF=thp:always`) saved 8% of the CPU time at full load and 2% at 200
commands/s, in concurrent runs on the busy machine. Their memory was not measured, and a member has 15 processes.
Reports with only hashes would save about 5% of the leader's loop, and need a request for the outcomes whenever the
leader's own worker lags or errs. Not built.
