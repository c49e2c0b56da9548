# The check of the writes runs in groups, beside the executor

Status: current.

## The problem

Release 0.5 ran the [check of the writes](../docs/poison.md#the-check-of-the-writes) for each command before the next one. The check took
five sixths of the serial apply stage, so 0.5 had a fifth of the throughput of 0.4. Most of the cost was fixed for each check: new
segments, a compressor, four timer calls, and up to 60 placements.

## Options

| Option | Result |
| --- | --- |
| Make each check cheaper | An earlier experiment reached 10,000 commands/s. The stage stays serial |
| Check each command alone, in two further threads | An earlier experiment reached 16,400/s beside etcd's 22,400. Every member still pays the fixed cost for each command |
| Check at the dry run, and again if the writes differ | Not built. Each record stores the index of its command, so the writes always differ, and the map that the check read has changed under any load |
| Check whole `Commands` entries | Not built. The leader and the workers would have to agree on how large entries are divided, and a worker could not merge small ones |
| A pool of processes | Not built. Each needs the speculative writes and the indexes, and a lone command would take a further process hop |
| Bisect a failed group | Not built. Each step costs a new executor and an indexing of the map, and a single check about 0.2 ms |
| **One thread checks whatever waits** | Chosen |

A group grows while the checking thread is busy, so that thread limits the rate only once its groups have 128 commands. A lone command is
checked on the executor's thread, as before.

## What keeps the check as strict

- **Every published value is tried.** A value that a later command of the group replaces goes into a further set of records. Otherwise
  the result of a command would depend on its neighbors. A command that writes a pool has a set of its own, and each command keeps its
  sample of PGs.
- **The whole map is tried after each command.** Only the work on isolated records, which has most of the fixed cost, is shared.
- **A failure is attributed only to a single check.** A crash while any result is unchecked blames nobody. The next executor checks those
  commands singly, so such poison costs one more restart.

### Checking only the net change applied poison

The first version tried the whole map only at the end of a group. A model testing it paused some executors for 0.6 s, so that they had
two commands in one group while the others checked them singly. Release 0.5 rejects the poison in each case.

| The two commands | Result |
| --- | --- |
| Write a daemon, and replace that value, on which the index fails | Two paused workers saw only the net change and outvoted the others. The leader had sealed between the commands, so the canaries crashed on the second delta |
| Mark a daemon in, on which placement fails, and delete the pool | Both applied. The member that had checked them singly reported `result_diverged` |
| The same, and the second is rejected as `divergent` | The failing map was published |

The second version divided a group into steps. Ending a step only before a repeated key fixed the first row alone, so a step ended with each
command that wrote an indexed record or one of placement. That cost the checking thread about 5 µs per command.
On 8 cores of a busy machine, with the reference map, two alternating runs gave 6,312 and 7,460 commands/s without them, and 7,056 and 7,160
with them. The figures below precede the steps.

### Steps still left states unchecked

Admission and the API's view saw a client only at the end of its step, so a later command could hide a failure. Each result therefore said whether
its state was checked, and the leader sealed only such states, except at a rejection that it imposed, where it had none. Ending a `Results`
entry only with a group had deadlocked, and inheriting the flag across that rejection would leave the last command unsealed.

Making each command a step removed both cases, the flag, the rule for seals and the wait for the finalization. Its worst case is a load of
client grants alone. With one member, 1,000 writers and a load average of 150 to 185, in alternating runs of 100,000 grants:

| µs per command | Steps | Each command |
| --- | --- | --- |
| The checking thread | 24.9, 17.4, 23.0 | 27.5, 28.2, 22.4 |
| The executor, which is unchanged and shows the noise | 13.5, 8.4, 11.4 | 11.1, 12.5, 9.8 |
| Their ratio | 1.8, 2.1, 2.0 | 2.5, 2.3, 2.3 |

So the checking thread needs about a fifth more, or 4 µs.

## Gains

Five members and the load on one otherwise idle machine of 32 cores, with the reference map and a real disk, before the member journal.
Three alternating runs of 6 s with 1,000 writers, and of 10 s at 200 commands/s. etcd ran after each run, with its client at the leader.

| | Parent | All three changes below | etcd, beside the latter |
| --- | --- | --- | --- |
| Commands/s | 5,957, 4,910, 5,028 | 23,444, 21,083, 19,711 | 28,561, 25,733, 27,485 |
| Ratio to etcd | 0.19, 0.20, 0.17 | **0.82, 0.82, 0.72** | |
| CPU of everything, µs per command | 1,547, 2,207, 2,241 | 930, 1,000, 1,035 | |
| Commit p50, ms | 3.4, 4.4, 3.8 | 4.0, 3.7, 3.4 | 1.9, 1.6, 1.7 |
| Commit p99, ms | 7.3, 8.4, 8.1 | 8.0, 7.6, 6.5 | 3.2, 2.8, 2.9 |

Each change by itself, on 8 cores of a busy machine with the stores in memory. The CPU bounds those rates.

| Change | Before | After |
| --- | --- | --- |
| Groups: commands/s | 3,844, 3,774, 3,793 | 7,042, 6,154, 5,572 |
| Groups: the leader's executor, µs per command | 162, 166, 159 | 29, 32, 29, and 48, 57, 54 in the checking thread |
| Reuse of segments and of the compressor: the checking thread, µs | 48, 57, 54, 60, 66, 55 | 44, 47, 63, 55, 53, 45 |
| No system writes for roles that map the store, with prefetching in the seal: the leader's loop, µs | 48, 47, 40 | 47, 46, 45: no measurable gain |

Two attempts failed, and are not in the code. Prefetching the keys of a seal left the tree's share of the loop at 13%. Prefetching the keys
that a command writes raised their share of the executor from 13 to 17%.

## The roofline now

The leader's serial stages in the three runs above:

| Stage | µs per command | Limit per second | Where the time goes |
| --- | --- | --- | --- |
| The replica's loop | 37, 40, 41 | 24,000 to 27,000 | Seal 20%, sockets and TLS 20%, installation 15%, proposals 14%, admission 10%. No other part has over 5% |
| The checking thread | 36, 39, 40 | Higher, since its groups grow | Placement, which is limited to a tenth of the time, and admissions |
| The executor | 34, 36, 37 | 27,000 to 29,000 | The module 35%, lookups 30%, the ordered speculative writes 18% |
| The store's thread | 25, 26, 28 | 36,000 to 40,000 | |

The loop is busy for 81 to 87% of the time, and **bounds the throughput**. A ratio of 1 needs a fifth less in both the loop and the executor.
The largest part that could leave the loop is the seal, but the epoch's hash needs the replaced values, so a second thread would have to own the records.

## The latency of one command

Trace points in every process, for 372 isolated commands at 50 per second, on 8 cores with the stores in memory. Times are in µs since the gateway has
the request. *Follower* is the second fastest, whose vote completes the majority.

| Point | p50 | Step | p90 | p99 |
| --- | --- | --- | --- | --- |
| The dry run starts | 141 | 141 | 200 | 279 |
| It ends | 275 | 134 | 362 | 552 |
| The leader's replica has the command | 448 | 173 | 591 | 847 |
| The follower has it | 787 | 339 | 1,024 | 1,327 |
| Its executor starts | 926 | 139 | 1,179 | 1,482 |
| It has applied the command | 1,074 | 148 | 1,350 | 1,632 |
| It has checked the records alone | 1,182 | 108 | 1,460 | 1,859 |
| It has checked the whole map | 1,254 | 72 | **1,899** | **2,840** |
| The follower has verified the leader's result | 1,417 | 163 | 2,105 | 3,263 |
| Its store has written it | 1,591 | 174 | 2,291 | 3,458 |
| The leader knows that it is chosen | 1,782 | 191 | 2,465 | 3,877 |
| The gateway answers | 1,884 | 102 | 2,596 | 3,997 |
| The leader publishes the epoch | 2,171 | 287 | 2,920 | 4,406 |
| Its canary has passed it | 2,358 | 187 | 3,150 | 4,545 |

- Without any time for a sync, the median already exceeds etcd's 1.7 ms with one. The four computations take 0.46 ms. The rest is ten wakeups
  of another process or thread, each with cold caches. No step is large enough to attack by itself.
- The only step with a tail is the placement of 60 PGs, which about a sixth of the commands need. It adds 0.4 ms at p90 and 1 ms at p99.
- The canary's own work is 10 µs. The 1.3 ms of the delivery in 0.5 were the seal's two syncs and the wakeups.

**The commit p99 therefore stays at 2.2 to 2.7 times etcd's.** Running the check during the vote's sync would remove the tail, but is unsafe: a result
in a follower's log is adopted by the next leader, whether or not its check has ended. Not tried: dividing the placements between both threads,
which can save half of that step. `busy_poll_time` removes the replica's wakeups, at the cost that its comment states.
