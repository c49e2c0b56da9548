# Leaving a silent member

Status: current. Commit: 6ede501.

## Problem

A silent gateway cost the Python client 3 s, or a barrier's whole timeout, and the simulator 2 s. Once writes prefer the
leader, its failure hits every command, not one in five.

| Option | Verdict |
| --- | --- |
| A shorter response timeout | A slow command or a long poll is healthy, and an overload would repeat every request |
| Send each request to a second member after a delay | Doubles the load exactly when the cluster is slow |
| **Probe `/livez` while waiting, and leave when the probe times out** | Chosen. It separates silence from slowness, at one small request per 100 ms of waiting |

An overloaded gateway can miss a probe too, so repetitions draw on a budget of a tenth of the responses. The Python client
keeps the first attempt open: otherwise a wrong suspicion would turn a certain refusal into an unknown outcome. The simulator
closes it, because it resolves every outcome anyway.

**Missed at first:** a leader whose replica is stopped still answers probes, and its gateway gives up only after 1.5 s. The
gateway now names no leader after 400 ms without a status, and a client leaves a member that stops naming itself.

With the simulator on separate machines, the worst command took 189 ms when a follower was stopped and 486 ms for the leader
([rack-relays.md](rack-relays.md)), against 2.4 and 2.6 s on one machine before.
On one quiet machine, the Python client got a fence past a stopped follower in 273 to 276 ms, a barrier in 270 ms, and a
fence past a stopped leader in 415 to 427 ms (three runs each).
