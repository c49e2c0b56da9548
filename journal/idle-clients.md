# What a directly connected client costs its host

Status: current. Commit: 0271302.

## Problem

Thirty direct clients on one host used 0.55 cores, against 0.25 with version 0.1. The cost of an epoch had not grown:
[adaptive seals](adaptive-intervals.md) make about 180 epochs per second where there had been about 80, and each one woke
each client, for about 100 us.

## Profile

On a busy machine, 135 us per epoch in seven system calls. The context switch has 16%, `recv` with its acknowledgement 9%,
the writes of the cache and its mark 11%, OpenSSL 9%, `malloc` 8%, and our own code 23%, with no function above 2%. It is the
profile of cold caches. Reaching 0.25 cores this way needs 46 us, and a
[program that only decrypts, hashes and appends](host-agent.md) takes 41.

## Options

| Option | Result |
| --- | --- |
| Fewer system calls and allocations | Not built: at most a third, by the profile |
| Seal every 10 ms again | Not built: it adds 8 ms to the p99 of a small fleet |
| Every client without a callback reads every 20 ms | Not built: a VM that does I/O would pay in latency, and the propagation figures would not apply to it |
| **Only a client that is not using its map reads every 50 ms** | 0.18 cores on an idle machine; on a busy one 0.27 to 0.29, from 0.75 |

The benchmark's clients make one lookup per second, so they are idle most of the time. **A client that makes lookups
continuously, or has an `on_epoch` callback, still wakes for every epoch, at the old cost.** An agent removes that cost too.
The price of the choice is that the first lookup after a pause may lack the epochs of the last 50 ms.
