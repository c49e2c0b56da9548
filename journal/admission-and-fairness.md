# Admission and fairness in the gateway

Status: partly superseded by [Admission at the leader](leader-admission.md). Commit: b182bea.

## Problem

The gateway must let one principal use the whole cluster when it is alone, and must keep one principal's poison or heavy
reads from more than doubling another's commit p99. It cannot estimate a request's cost, because it does not parse it.
A fixed command rate fails both ways: it caps a lone writer, and a single request can cost 10,000 times the usual. We
did not build one.

## Design

- **Fair queueing by measured worker time** over flows: a principal's commands are one flow, its reads another. A worker
  runs about a million units of fuel of one flow at a time; see [command-throughput.md](command-throughput.md).
- **The last idle worker is reserved** for a principal whose commands hold none; all reads count as one such principal.
- **Every refusal is confirmed after a read barrier.** The plan was to confirm only traps and role errors, but after an
  upgrade is finalized a schema error depends on the gateway's lag too. One rule is less code. The cost is a second
  execution, and up to one seal interval, for refused commands only.
- **A fault budget** for commands that trap after commit, which admission cannot see. Applied commands refill it: the
  reference workload faults once a second, so a budget refilled by time alone would either refuse its valid commands or
  permit a flood. Refusing known bodies by hash was not built, since one changed byte evades it.
- **Handshakes on two other threads, one history read in progress for each principal, and backoff after consecutive
  worker crashes.** The measurements below added these three.

## Measurements

`PYTHONPATH=bench:tests python3 -m admission --duration 4`: five members and the reference map on one 32-core machine.
One principal sends 200 commands/s while another floods over 20 connections. Other jobs kept the load average at 40 to
70, so only large differences mean anything, and the floods also compete for cores.

Commit p99 in ms, three alternating runs. "Without" is one build that lacks the reservation, the fault budget, the
handshake threads and the history queue. Each flood exercises mainly the mechanism in its row; they were not removed one
by one.

| Flood | Mechanism | Without | With |
| --- | --- | --: | --: |
| none | | 16, 12, 12 | 27, 9, 8 |
| endless loop before commit | reservation | 16, 31, 20 | 29, 10, 9 |
| worker crash before commit | reservation | 54, 84, 58 | 46, 20, 21 |
| endless loop after commit | fault budget | 29, 51, 32 | 20, 6, 9 |
| worker crash after commit | fault budget | 378, 626, 319 | 26, 10, 30 |
| pages of 10,000 clients | reservation | 83, 119, 58 | 52, 16, 35 |
| megabyte epoch lists | history queue | 48, 73, 31 | 39, 32, 33 |
| a handshake for each request | handshake threads | 57, 53, 40 | 34, 20, 31 |

The flood starts while the measuring client is still loading the map, so it spends most of its initial fault budget
before the measurement. During that burst, latency is as in "Without".

With the reservation alone, crashes before commit still gave 1.7, 2.2 and 2.6 times the normal p99, at about 3,000
refused commands a run. Backoff cut those to 120, and the ratio to 1.10, 1.15 and 1.10.

## Wrong guesses

- We took a principal with many faults for a flooder, charged every fault, refilled one token in 5 s and refused all its
  commands; the table above is from that version. But one orchestrator token carries both a retried poison command and
  the fences. Of 1,140 sequential apply-stage faults, 56 got a recorded result, most valid commands between them got 429,
  and a worker crash cost 80 s of refusals. Ordinary traps are now free, and a sequential client is delayed, not refused.
- We expected the workers to be the contended resource. In the first run, with the queue, the reservation and the fault
  budget in place, an endless loop raised p99 from 7.0 to only 7.9 ms, but epoch lists raised it to 167 ms and
  handshakes to 57 ms. Both ran on event loops: the replica parsed stored epochs, and the gateway did P-384 key exchanges.
- The history queue by itself gains little latency. Most of the drop from 167 ms is also in the "Without" build, by which
  time the replica sent stored epochs without parsing them. The queue stays because it bounds memory.
- Beast's `header_limit` looked like a bound on the header. In Boost 1.81 it bounds each parser call, and a header of
  200 KB was accepted when each field came in its own TLS record. The server now buffers the whole header first.

## Cost of a command

With 1,000 writers, glibc's allocator was 26% of the gateway's profile. Microseconds of the gateway's event loop for each
command, on a map of 400 daemons, three alternating runs on the same loaded machine:

| glibc | jemalloc | mimalloc | tcmalloc |
| --: | --: | --: | --: |
| 190, 182, 179 | 116, 125, 116 | 154, 138, 123 | 131, 159, 137 |

With jemalloc, `send` is 19% of the profile and TLS records 11%. Following the map is 28%, because every gateway applies
the writes of all five and passes them to its workers. Routing with authentication is 4%.

## On an idle machine

Commit p99 in ms, with the fault budget that delays instead of refusing:

| Flood | Rounds | Without a flood, same rounds |
| --- | --: | --: |
| worker crash after commit | 5.8, 5.2, 6.6 | 4.9, 7.7, 4.7 |
| endless loop after commit | **26.2**, 6.4, **18.5** | 4.9, 7.7, 4.7 |
| malformed | 4.7, 4.5 | 5.3, 4.9 |
| endless loop before commit | 5.5, 4.9 | 5.3, 4.9 |
| worker crash before commit | 6.1, 5.3 | 5.3, 4.9 |
| pages of 10,000 clients | 9.7, 9.7 | 5.3, 4.9 |
| megabyte epoch lists | 8.2, 8.4 | 5.3, 4.9 |
| a handshake for each request | 11.5, 11.4 | 5.3, 4.9 |

That build admitted over 1,000 endless loops a second. Their cost in the budget was then raised 8 times, which cut the
admitted loops from 7,300 to 880 a run. On a loaded machine the ratios were then 1.4, 0.4 and 1.1.

The first budget was checked before a command and charged at its result, so every concurrent command passed once one token
returned. That is the probable cause of the single 3.7-fold result for crashes after commit.

## Open

- Floods of large reads or of handshakes give 1.5 to 2.3 times the normal p99.
- As many abusive principals as there are workers can occupy all of them. Another principal then waits for one request.

The fault budget has since moved to the leader; see [leader-admission.md](leader-admission.md).
