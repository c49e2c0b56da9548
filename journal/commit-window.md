# A flow's bytes in the log follow the commit latency

Status: current.

## Problem

Admission bounded the unresolved commands by count, bytes and fuel: about 3,000 small commands, or several batches of 1,000.
Those bounds say nothing about time. The log is first in, first out, so fair queueing helps only a command whose
competitors are still in the queue. At the 171 µs that a command then took, 3,000 are half a second, and more when cores are short.

## Options

| Option | Result |
| --- | --- |
| Lower fixed bounds | Not built. A disk with 10 ms flushes or a distant majority needs a large window for its throughput |
| A target above the lowest latency of the last seconds | Not built. Under a lasting flood every sample includes the queue, so the target grows with each period |
| One window for all flows | Not built. One batch fills it, and a flow of small commands then gets one command per batch |
| **A window for each flow, at 40 ms above the latency of commands that found the log almost empty** | Chosen |

If the disks turn slow, the window shrinks to 32 KiB, which yields such commands again, and so the new base latency.

## Results

In the model of `commit_window_test.cc`, with 10 to 200 µs for each command, another flow's command waits under 70 ms while
the log stays over 99% busy. With batches of 100 ms it waits at most 200 ms. Its own gain on real programs is not measured.
