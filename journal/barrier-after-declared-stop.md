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

## A majority that is marked lost

Rule 11 lets a majority serve, so the barrier now applies the converse: while the unconfirmed down daemons are more than
half, it does not take `mark-lost` for a stop. It reads only the records, so a restart changes nothing.

Cost: after a majority is really destroyed, barriers fail until its lost daemons are replaced or removed. 0.4 needed only
`mark-lost`. The count includes daemons that were stopped for other reasons and never removed.

## What has no fix

`replace` and `remove` are still trusted, and so is the boot of enough new daemons to outnumber the old ones. The manual
promises that a barrier waits at most 3 s for a replaced or removed process, and that by peering a stale map suffices.

Take two runs. In one, a majority of the daemons is destroyed. In the other, they and the fenced VM are cut off from everything
else. No message crosses in either, so the map service behaves the same in both, and after the removal the barrier
must succeed in the first, or no VM could ever be fenced again. The daemons cannot tell the second run from a failure of the
map service and of a minority of the daemons. A larger share only moves this limit, since all daemons can be cut off, and it
lets fewer failures stop all I/O.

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

`tests/object_store/test_store_declared_stop.py`, whose removal of an isolated majority is expected to fail.
`WaitsForALostProcessWhileTheUnconfirmedOnesAreAMajority` and
`OutlastsAProcessThatServesByPeeringAfterItIsDeclaredStopped` in `tests/unit/gateway/barrier_test.cc`.
