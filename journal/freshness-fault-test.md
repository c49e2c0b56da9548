# Checking freshness, clocks and agents in the fault test

Status: current. Commit: c9338ac.

The fault test passed on release 0.1, although that release reported fresh for minutes behind a slow link. It had no
link that was slow without loss, no standalone relay and no process on the real library, and it compared `stale` only with
outages, never with acknowledgements.

## When was a claim made?

The check needs a time that is certainly before a claim. Otherwise a starved recorder, which reads a true claim late,
looks like a server that made a false one.

| Claim | Time used | Rejected |
| --- | --- | --- |
| `/readyz` | The request's start. The epoch comes from `/metrics`, on the same connection | A read of the map: it waits for a barrier, so a lagging member catches up before it answers |
| Greeting, admission | The connection's start | |
| Heartbeat | The start of the last answered `get_past_epoch`, since frames are ordered | The time of receipt. Also checking only heartbeat frames: a relay behind a slow link sends deltas all the time and no heartbeat, so the claim to check is the last heartbeat while it stands |
| Library | A clock reading in the subscriber's own process, before `get_status()` | Polling a driver through a pipe: the request to a paused process is old when it resumes, which hides the case that matters |

## The slow link

A TCP proxy would change the source addresses that fences match, and a limit on a host's whole interface also slows the
probes, which then see nothing. The router instead queues only packets from other hosts (`htb`, a `u32` filter and `tbf`
with a 256 MB queue); the test kernel has neither `netem` nor `prio`. At 8 kB/s for 7 s the backlog reaches about 6 s. A
test requires every target to turn stale, so a lighter load cannot make the fault ineffective unnoticed.

## Results

The greatest age of an acknowledged epoch that a fresh claim lacked, and the violations. Busy machine.

| Claim | Release 0.1, five faults | Now, every fault | Now, 12 machines |
| --- | --- | --- | --- |
| `/readyz` | 6.0 s; 20 | 1.9 s; 0 | 0.0 s; 0 |
| Greeting, admission, heartbeat | 6.0 s; 43 | 0.8 s; 0 | 0.3 s; 0 |
| Library, direct | 6.7 s; 362 | 2.8 s; 0 | 2.9 s; 0 |
| Library, attached | | 2.7 s; 0 | 2.9 s; 0 |

Release 0.1 also admitted 37 of 229 instances as fresh after their fence, ended 10 of 78 fences early, and lost
acknowledged commands when three disks were missing. On separate machines the rate limit applied to a machine's whole
link, probes included, so the first two rows say little there. The library has no slack against the 3 s by design, so
recorders on different machines need clocks that agree within tens of milliseconds.

With a follower behind the slow link, one command with a divergent result stopped all writes for 1.8 s: the leader waited
for the vote of every reachable member before it rejected the command.

## A false alarm

One run failed `writes_fail_without_quorum` with a `no_answer` after 0.5 ms. The member had been killed and restarted 10 s
earlier, and exactly its two writers and the six resolvers had each lost one request since: this was the last resolver's
first use of its connection to the dead process. The client now discards a connection that was closed while idle. The check
is unchanged.
