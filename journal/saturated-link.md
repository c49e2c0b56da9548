# Recovery from a saturated link

Status: current. Commit: 3bc9e62.

## Problem

In [the fault test of 0.3](fault-test-0.3.md), the links of the standalone relay and of one member carried 1 Mbit/s for 12 s. The
slowest of 1,700 direct subscribers then lagged by 37 to 49 s, and some that kept their connection by 25 s.

**Wrong guess:** that the relay's round had jumped and decayed slowly. It does reach its bound, but that is 800 ms.

## Causes

1. **TCP's retransmission timeout.** The same fault ran in a network namespace, with HTB and a queue of 200 kB. Six seconds after
   its end, `ss` showed timeouts of up to 14.8 s. Linear timeouts end after six attempts, and a congested connection is not thin.
2. **A saturated relay hid the others.** A subscriber tries no further relay while a standby awaits its admission, and each arriving
   byte restarted that timeout of up to 12 s. A timeout there also counted as "reached, and no better", after which a client waits 8 to 32 s.
3. **Declined probes shared that backoff.** Two of them, which cost no handshake, raised the next wait from 8 to 32 s.

| Change | Measured by | Before | After |
| --- | --- | --- | --- |
| `TCP_RTO_MAX_MS` of 2 s at both ends | Real processes: the longest timeout after the fault | 14.8 s | 2 s |
| A standby's admission has 3 s in all, and a timeout counts as a lost connection | The feed's simulation, 75 bytes/s for each connection, without an end: the worst of 100 clients | 26.7 s | 10.7 s |
| Declined probes have their own count | The same at ten rates and two seeds. One earlier trace had a wait of 32 s | 18.9 s | 17.8 s |
| All three, and [the revised loop](relay-rounds.md) | Real processes, side by side on a busy machine, one run: the worst command, of which 12 s are the fault | 16.5 s | 13.7 s |

On a busier machine, 0.3 had 19 and 20 s. The 37 to 49 s themselves appeared only in the simulation, where some of 300 clients
lagged for over 40 s.

What remains in a lasting fault is 3 s until a client is stale, up to 3 s of jitter, and about 4 s for each saturated relay that
it tries first. Parallel attempts would shorten that, but 64,000 clients cannot tell a busy member from a saturated one.

The socket option needs Linux 6.15. On an older kernel, a connection in backoff is left by the failover.
