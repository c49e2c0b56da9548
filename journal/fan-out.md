# Fan-out: how many writes, and when

Status: partly superseded by [One delivery delay and two control loops](delivery-delay.md) and [Commit in one round trip](one-round-trip.md). Commit: f021994.

## Problem

64,000 subscribers need every epoch. Unless stated otherwise, figures are from `bench/run` on one otherwise idle 32-core
virtual machine that also runs the subscribers, with 8 s of load and steal below 0.3 cores.

## Roofline

A plain TCP write on loopback costs its sender 9.3 us. A relay's write costs about 13.5 us and the subscriber's read
about 10. The relay's profile is 81% kernel and flat, 10% OpenSSL and 6% our code. So 30 cores carry at most 1.3 million
writes per second, one per subscriber every 50 ms, and the lever is the number of writes.

The first design wrote each epoch at once and sealed every 50 ms. The guess that this fits in 12 cores left out the
receivers: it saturated the machine.

| Design | p99, ms | Relay cores |
| --- | --- | --- |
| One write per epoch, seal 50 ms | 660, 561, 823 | 17.3 |
| The same with [our record layer](tls-records.md) | 495, 310, 310 | 15.3-16.7 |
| One write per 50 ms, seal 10 ms | 681, 490, 538 | 16.6 |
| The same with Reno instead of BBR | 573, 475, 572 | 16.7 |
| Reno, seal 20 ms | 479, 425, 347 | 16.7 |

## Decision: limit writes per subscriber, not epochs

When the seal limits the rate, a command waits for the seal and then for a whole round of writes. When each subscriber
gets one write per interval with all epochs so far, the two waits overlap, and daemons can have a shorter interval.
The seal interval therefore fell from 50 to 10 ms.

These runs have a quarter of the size with the same load per process (`--subscribers 16000 --duration 6 --setting
relay.process_count=1`), in three alternating rounds. Other jobs shared the machine; steal was below 0.5 cores.

| Seal; client and daemon interval, ms | p50 | p99 | Fence p99 | Relay cores |
| --- | --- | --- | --- | --- |
| 100; none | 101, 100, 103 | 163, 159, 159 | 111, 110, 110 | 2.1, 2.1, 2.2 |
| 50; 100 and 25 | 135, 147, 134 | 170, 248, 215 | 78, 84, 87 | 2.4, 2.5, 2.5 |
| **10; 100 and 25** | 122, 121, 111 | 168, 164, 118 | 60, 55, 41 | 2.7, 2.8, 2.7 |
| The same without pacing | 109, 112, 112 | 124, 132, 122 | 40, 42, 43 | 2.5, 2.8, 2.8 |
| The same without compression | 116, 116, 112 | 133, 142, 124 | 56, 57, 41 | 2.8, 2.9, 3.0 |

The runs at 168 and 164 ms coincide with a commit p99 of 20 ms instead of 6, so they probably show the other jobs.
A long seal has the best median and the least CPU, but misses the 75 ms for fences. The chosen design costs 30% more
relay CPU, most of it for daemons, and 3.5 times as many epochs as a 50 ms seal.

At 64,000 subscribers with a rack failure, one run each:

| Client interval, ms | p99 | Fence p99 | Server cores | Steal |
| --- | --- | --- | --- | --- |
| 60 | 670 | 488 | 18.1 | 0.76 |
| 80 | 164; 418 | 77; 219 | 14.9; 16.0 | 0.09; 1.86 |
| 80, without compression | 312 | 187 | 14.8 | 0.01 |
| 80, without pacing | 292 | 184 | 16.0 | 0.23 |
| 80, relays at nice 5 | 224 | 97 | 15.2 | 0.15 |
| **100** | 129 | 53 | 12.9 | 0.01 |

80 ms is faster in a calm second (105 ms) but has no reserve. Three 60 s runs at 100 ms gave 140, 153 and 133 ms,
against 126, 118 and 106 ms for plain TCP. A standalone relay has its own cores and uses 50 ms.
Neither Reno nor a lower priority showed a gain, so neither is used.

**Compression** saves little in steady state, but a rack failure is 40 KB per subscriber, and without it that second
reached 333 ms. Its first version recompressed each resuming subscriber's backlog at every epoch, 9% of a relay's time
in a storm; backlogs are now cut at multiples of 32 epochs.

## Reconnect storms

| Change | Two members killed: recovery; others' p99 against normal | Full restart |
| --- | --- | --- |
| Interval 80 ms, four sockets per poll | 3.9 s; 291 against 107 ms | 9.9 s; 19.9 s with 20,000 snapshots |
| The same, 6 processes per member | 4.6 s; 308 against 102 ms | |
| Interval 100 ms, one socket per poll (lightly shared machine) | 3.4 s; 252 against 120 ms | 9.4, 10.6 s |
| The same, idle machine | 4.5 s; 253 against 127 ms | 9.9 s; 20.5 s with snapshots |
| With the three fixes below (steal up to 0.8 cores) | 4.7, 4.0 s; 297, 281 against 132, 124 ms | 10.2, 10.2 s; 23.6 s with snapshots |

A restart saturates the machine, and the subscribers spend a third of their time in OpenSSL's handshake. TLS resumption
would mostly speed up the simulator, since a real client pays its 1 ms on its own host, and was not built.

Fault tests found three flaws:

- Subscribers stayed on whichever member started first. They now return to a relay chosen by rendezvous hashing. The
  first version dropped the working connection at the other relay's greeting, so a slow hello caused an outage; it now
  waits for the acceptance.
- Daemons waited behind clients in the kernel's accept queue. The relay now accepts at once and keeps its own queue.
  After a full restart the servers then held 420 MiB more, probably the OpenSSL sessions of the queued connections.
- A client never noticed that its relay's host had lost power. It now uses TCP keepalive.

## Not solved

A burst of 3,000 commands/s is 7 GB/s after compression, and p99 rises to 7.9 s. Raising the catch-up limit eightfold
did not cure it (6.4 s, on a loaded machine).
