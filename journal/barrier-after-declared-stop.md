# A barrier succeeded while daemons that were declared stopped still served

Status: current; one case has no fix. Found by a model testing the storage system.

## Symptom

A PG's whole acting set, which serves by peering, was cut off from the map service and marked down. After `daemon mark-lost`,
`replace` or `remove` of its running daemons, the barrier of a fence succeeded at once, and the fenced instance still wrote.

## Cause

These commands declare that a process has ended, so the barrier stops waiting for it. Nothing told the process, although it
still exchanged heartbeats with daemons that had the declaration.

## Fix

A heartbeat's answer says whether the receiver's map has declared the sender stopped, and the sender then serves nothing until
it holds that epoch (rule 11 of `docs/serving.md`). The barrier waits 3 s from the declaration, which covers a heartbeat's
interval and a lease. Before, it counted only from the mark-down.

Cost: a barrier within 3 s after such a command waits for the rest of them, unless the process has confirmed it.

## Total isolation

An acting set that reached no other daemon was told nothing. We first held that it cannot tell this from a loss of quorum,
through which serving by peering promises to continue. That was wrong: without quorum, the other daemons still answer. On a
stale map, a process now serves only under a lease of 2 s from a majority of its map's daemons, which their heartbeat
answers renew. At first only up daemons counted, and a model testing that got three of seven to serve while two were down. A
down daemon now counts until it is out.

Cost: without the map service, the PGs of a minority stop, also if all their own daemons are healthy, or the others
were down before. A stale daemon must
probe half of the fleet, not only the peers of its PGs. The rule binds the storage system, so one that was written for 0.4 keeps
the gap.

## A majority that is cut off has no fix

The manual of 0.4 promises three things:

1. By peering, a stale map suffices, so I/O continues while the map service is down.
2. A barrier waits for the up daemons, for 3 s after a process was marked down, replaced or removed, and for peering.
   `mark-lost` ends the last wait.
3. After a barrier, no PG accepts a forbidden request. The condition is that a daemon which was declared stopped has stopped.

Without that condition, they contradict each other. Take a set M with a majority of the daemons and a whole acting set.

- Run A: the map service and the other daemons fail. By 1, M continues to serve the VM.
- Run B: M is destroyed, and the operator fences the VM and declares M stopped. By 2, the barrier succeeds.
- Run C: M and the VM are cut off, and the operator acts as in B.

In C, M receives the same messages as in A, and the map service the same as in B. So the barrier succeeds while M serves the
fenced VM. Past acting sets are equal in B and C, so knowing them does not help. New or returning daemons change nothing either,
since M never hears of them. A larger share in rule 11 only moves the limit, because all daemons can be cut off.

Run C breaks the condition, so the three promises hold as written exactly if the barrier trusts the declaration.

For a while, barriers distrusted `mark-lost` while most daemons were down. That closed run C for one of the three commands, and
[broke promise 2](stopped-majority-blocked-barriers.md) for operators whose declaration was true. It is undone.

| Option | Why not |
| --- | --- |
| A time limit on serving a stale map | That is serving by freshness, which is the default and has no such gap |
| A second declaration, such as `--stopped` | It moves the same trust to another word, and blocks every barrier for operators who follow today's runbook |
| Stop at any mark-down that a peer reports | No safer for barriers, and it stops I/O that a mere mark-down must not stop |

## What a model testing the fix found

A peer that had restarted refused the heartbeat, because the stale map named its previous process. Any process now
answers a heartbeat, and its verdict counts if it has the peer's key. A successor's boot also ended the barrier's wait
at once; it now starts the same 3 s.

Another model found that a reachable peer told nothing if the stale map showed it as down, or at an old address. A stale
process now probes down peers, and each peer sends the declaration to the process's last address until that answers.

A suspicion that a paused acting set serves again when it resumes after `mark-lost` did not reproduce: it refused all of
3,343 requests, with and without a connection to the other daemons.

## Test

`tests/object_store/test_store_declared_stop.py`, whose cases with an isolated majority are expected to fail.
`OutlastsAProcessThatServesByPeeringAfterItIsDeclaredStopped` in `tests/unit/gateway/barrier_test.cc`.
