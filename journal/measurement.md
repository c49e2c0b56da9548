# Measuring propagation with 64,000 subscribers on the servers' machine

Status: current. Commit: 6f73749.

## Problem

The figure is the time until the **last** subscriber holds a verified epoch. The subscribers share 32 cores with the
servers, so each microsecond that they spend per frame is a core at a million frames per second. A private map for each
would not fit in memory either.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What a simulated subscriber runs | The client library's own session, thousands on one epoll instance | A protocol stub, which would not test the real reconnection logic |
| Verification | The first session applies and hashes a frame; the others compare bytes and parent hash, and share the result | Comparing only the epoch number, which misses a corrupt frame |
| Waiting for input | Polling each millisecond, for clustermap, etcd and the floor alike | Blocking, which charges the sender a wakeup per frame that a remote subscriber would not |
| A disconnected subscriber | Still counts; its catch-up time is charged to every epoch that it missed | Dropping it, which would reward shedding load |
| Expected status | A model replays the answers in log order | Serializing commands on one key, which would remove the contention of Zipf keys |
| Clocks of other machines | The offset at the shortest of 20 round trips, before and after the load; the bound was 1.0-1.2 ms | Wall clocks, which differed by about 12 ms in an earlier experiment |

## What went wrong

- **Setup and teardown sent more data than the load.** Daemons booted and shut down in batches of up to 1,000 records
  while the clients were connected. Subscribers went stale during the start, and the shutdown took 15 s. Daemons now
  boot before the clients connect and shut down after they close. The same arithmetic showed that a rack failure is
  limited by bytes, not by frames, which led to compressed deltas.
- **Buffers that grew with each read.** During those large epochs, `memmove`, `malloc` and page faults took about 30% of
  the subscribers' CPU. A frame that spans reads is now copied once into a buffer of its announced size. The gain was
  not measured by itself.
- **Prefetching did not pay.** In a steady run the kernel takes 62% of a subscriber process's CPU, half of that to send the TCP
  acknowledgement from `recv`. Three functions that first touch a link and its session take 10%. Prefetching both for a
  whole batch of events left 6%, in one run each on a busy machine; that is within the noise, so it was dropped.
- **The floor was underestimated.** The first estimate, 100 ms on 12 cores, used 512-byte frames and a percentile over
  deliveries. With the workload's 1,000 bytes per 50 ms, timed to the last subscriber, it is 119 ms on 12.4 cores, plus
  8.5 for the receivers.
- **A busy machine is useless for this.** With builds running, 64,000 subscribers gave a p99 of 3 s. Linux schedules
  each session as one group, so `nice` in another session does not help, and steal does not show it. Every quoted
  single-machine latency is from a machine that ran nothing else.
