# Containing a bug in the map code

Status: current. Commit: bf9b63c.

A command that crashes the apply code crashes every replica, at every restart. Containing the crash is not enough: the
outcome must also be the same everywhere, or the replicas diverge.

## Choice of the sandbox

A prototype ran one handler and 11 bugs, with a fresh instance per command (median of 41 runs).

| Command | Native, one fork each | WebAssembly, wasm2c | WebAssembly, wabt interpreter |
| --- | --- | --- | --- |
| Valid | 546 us | 6.0 us | 758 us |
| Throw, abort, null, divide, bad index, wild write | 431-810 us | 4.5-5.3 us | 488-613 us |
| Unbounded recursion | 15 ms, **2 different outcomes** | 13 us | 1.2 ms |
| Endless loops | 16-20 ms, by a CPU timer | 0.8-1.0 ms | 37-156 ms |
| The result depends on a heap address | **39 different outcomes** | 1 outcome | the same outcome |

A long-lived native worker would avoid the fork but not the differing outcomes. Debian 12 has no Wasmtime. So modules run
through wasm2c, and the interpreter is the fallback that `upgrades.md` explains.

## A fresh instance

The initial memory is 1 MiB. Copying it back takes 27 us, against a budget of 11 us per command for 92,000 commands/s. A
wild write can land anywhere in it, so restoring only the used heap would leak state from one command to the next. The
memory is therefore write-protected, a page becomes writable at its first fault, and only writable pages are restored:
0.4 us for 8 pages. (Both times are of `memcpy` alone.) Pages stay writable, since a fault and an `mprotect` cost far more
than a copy, and are all protected again after 64 MiB of copying. The same signal handler replaces wasm2c's bounds checks
with guard pages. Static constructors run once, before the snapshot.

## Replacing a crashed worker

A command that crashes the worker does so twice on every replica, at the same moment, and the log waits. In the reference
workload that happens about every 12 s, so the restart time decides the p99.

| Option | Time on the reference map | Verdict |
| --- | --- | --- |
| A new process, which receives all records | 200-400 ms | Kept for a lost zygote and for snapshots |
| A standby worker | Not built | The retry kills the standby too |
| A zygote holds the records, never runs a module, and forks the executor | 4-9 ms; the fork's page table copy is the largest part | Chosen |
| The owner builds an immutable image of the records in shared memory | Not built at first | Replaced the zygote's records later: see `shared-store.md` |

The zygote at first doubled the memory, because both processes apply every install and so stop sharing pages. An idle
executor is now replaced by a new fork after 1,000 writes, at most every 10 s. With 85,000 clients and 200 changes/s, the
PSS of a cluster's 20 workers fell from 940 MiB to between 500 and 570.

Results leave in batches, so at a crash the oldest unanswered invocation is not the one at fault. The fatal signal's handler
first writes the finished results, then a frame that names the stage. A signal from another process writes nothing, so
`kill -SEGV` cannot make a command poison. Progress is the executor's CPU clock: a heartbeat would need a thread or a
periodic signal in the sandbox, and a wall-clock timeout would never let the interpreter finish.

## Time per command

`worker_benchmark`, 1,000 commands in flight, three alternating rounds, each row adding to the one above. The machine had a
load average of 65 on 32 cores, so steps under about 20% are within the noise.

| Step | `daemon.reweight`, us | `client.grant`, us | Start, ms |
| --- | --- | --- | --- |
| `RecordSet` as the worker's store | 27.4, 27.5, 20.1 | 26.9, 29.9, 24.1 | 818, 491, 381 |
| A hash index without digests; records sent uncompressed | 15.3, 22.7, 16.5 | 23.2, 27.4, 19.4 | 1039, 1336, 1224 |
| The module as one translation unit | 18.9, 18.6, 15.9 | 22.2, 22.9, 23.0 | 1442, 687, 986 |
| Size-class allocator and word-wise `memcmp` in the module | 16.6, 17.5, 20.9 | 18.5, 19.5, 20.7 | 765, 1058, 1144 |
| In-place updates; reused messages in the owner | 21.2, 17.8, 18.4 | 18.4, 14.0, 18.3 | 238, 325, 390 |
| jemalloc | 10.3, 18.6, 17.9 | 9.9, 16.4, 15.4 | 204, 322, 317 |

At a load average of 45 the last row took 11.7, 11.0 and 8.3 us, 10.0, 8.6 and 8.4 us, and 158 to 190 ms.

A wrong guess: dropping zstd and SHA-256 from the start was to shorten it, and doubled it. The owner spent over half of its
time in glibc's `malloc`, building one message per record; reusing the message fixed that. The single translation unit gains
no measurable speed and stays because it shortens the build. About 40% of what remains is the module, of which a quarter is
the JSON lexer; the largest host cost is the lookup among speculative writes.

## A poison flood

`bench/poison/flood.py` compares another principal's commit p99 with and without a flood of every kind and stage; the target
is a ratio of 2. All runs were on a machine with a load average of 25 to 55.

| Method | Ratios |
| --- | --- |
| One cluster, alternating for 8 s; for 15 s | 1.96, 1.38, 1.62; 1.65, 2.92, 1.72 |
| One cluster, alternating for 60 s | 1.46, 10.5, 14.6 |
| Two clusters at the same time, 60 s, two runs | 1.31, 1.26, 1.35; 1.41, 1.72, 2.17 |

The two ratios above 10 did not recur and are unexplained. In the first simultaneous run, each stall of the normal cluster
fell in the same second as one of the flooded cluster, which points to the machine, so the benchmark now uses that method.
The flood's own cost is highest in its first second, in which the sender spends its allowance of about 190 faults after commit.

## What went wrong

- Address 0 is valid in WebAssembly. Only `-fsanitize=null` traps on it, and that skips `volatile` objects.
- The seccomp filter first raised SIGSYS. A log line in the executor initialized the logger, which makes a forbidden call,
  and a valid command was reported as a crash. The executor now does not log, and a forbidden call fails with EPERM.
- libc++'s hardening traps without its message, unless its `__assertion_handler` header is replaced.
- Assigning to wabt's `RefPtr` leaks the garbage collector's root, and with it a whole instance.
- UBSan's `vptr` check needs `pipe()`, and ASan reads `/proc` to leave an alternate signal stack. Neither works under the filter.
