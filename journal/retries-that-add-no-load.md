# Retries of the example store add no load

Status: current.

## Problem

On a machine with a load average of 200, five tests of the example store never recovered: two with large writes, two moves of a
PG, and a write during a partition. Each waited a full minute, so slowness alone did not explain it.

A call that timed out closed its connection, and the retry opened another and sent the request again. In the tests, one
Python thread forwards all calls, and a new connection costs it much more than a request. Once its latency passed the
heartbeats' 500 ms, 8 daemons opened 112 connections a second, which kept the latency there. During a partition each
such connection stayed, with 7,600 descriptors after a minute. A write of 10 MiB was sent again every second, by the
client and by the primary.

## Options

| Option | Verdict |
| --- | --- |
| Longer or doubling timeouts | They move the threshold, and delay the failover from a hung primary |
| A cheaper proxy | It moves the threshold too, and leaves the example unable to write to a disk that needs over 1 s |
| Wait while the answer is still required, and reuse the connection of an overdue response | Chosen. A slow receiver then gets fewer requests, not more |

A connection is reused only if the peer's host has acknowledged the request. Otherwise the back-off of TCP would make one
interruption look like several unanswered heartbeats, which is a false proof of failure.

## Results

| Trigger | Before | After |
| --- | --- | --- |
| The proxy or a replica stalls for 2.5 or 5 s during a move, at a load average of 250 | All daemons failed in 2 of the 3 runs that got to the move | Clean after 3.5 to 7 s in 4 of 4 |
| The partition test, on one core with six busy loops | Timeout | Passes |
| Seven writes of 10 MiB and a move, on one core with four busy loops | A write times out | Each is stored once. The move proceeds without a retry, but needs over 60 s |

## Wrong guesses

We suspected the new peering rules, a deadlock in `finish_heartbeat()`, slow syncs, and a failure verdict that outlived
its reports. The controller was right: no heartbeat was answered in time. The log hid that, because peering dropped the
error of a failed query. It now names it.
