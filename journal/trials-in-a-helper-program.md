# The library tries maps in a helper program

Status: current. Replaces the forked trials of [newest-map-crash-looped-application.md](newest-map-crash-looped-application.md).

## Problem

A trial in a child of `fork()` copied the application's page tables. That was too slow for the newest map and for the
intervals of recent epochs, so a bug there ended the application. It also needed a stall detector for inherited locks, a
second way to fork, and three marks in the cache.

## Options

| Option | Result |
| --- | --- |
| A signal handler with `siglongjmp()` | Would cover lookups too, but the application owns the signals, and it would continue after a stray write |
| Indexing and placement in WebAssembly | Slows every `locate_object`. Not built |
| A helper for each epoch | About 30 ms for each at 4,000 daemons |
| **One helper that follows a direct connection, and one for each page of past epochs** | Chosen |

The helper gets only the records that the indexes read, so an epoch without a daemon, a pool or a fence costs nothing,
and neither does a client that is attached to an agent. The newest map waits for its trial, because a queue of untried
epochs would make confirmations and the high-water mark depend on a second position.

## Measurements

An application with 4 GiB in 4 KiB pages, the C interface and 4,000 daemons. Both libraries ran alternately, three times
each with three past maps, on 32 cores with a load of about 80.

| | 0.5 | Helper |
| --- | --- | --- |
| Longest call during `fetch_past_map` | 247 to 609 ms | 7 to 16 ms |
| Until the past map | 526 to 1,148 ms | 29 to 63 ms |
| The application's next write to each page | 1,279 to 1,613 ms | 73 to 138 ms |
| Until the first map of a direct connection | 13 to 24 ms | 32 to 55 ms |
| Longest call until then | 4 to 5 ms | 22 to 38 ms |
| The helper's private memory | | 3.5 MB |

The trial of an epoch that changes one daemon took 25 to 51 µs at the median and 128 to 459 µs at p99, in three runs of
1,000 epochs with a load of about 32.

## Rejected details

- Detaching the helper by a double fork hides it from the application's `wait()`, but leaves a zombie for each trial in
  a container whose first process reaps nothing. It is a plain child.
- Looking the program up for each trial would find another release's after an upgrade of the package, which is when
  trials matter. A client keeps a descriptor of it, and both sides compare the hash of their source code.
- Refusing maps when no helper can start would stop every sandboxed application. They proceed untried, and the cache
  keeps one mark for them.

## What remains

A lookup runs on the application's thread. Trying all 131,072 PGs at about 3 µs each would take 0.4 s for each epoch in
each subscriber, and the only other way is the signal handler above.
