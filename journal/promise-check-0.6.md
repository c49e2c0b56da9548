# The promises of 0.6, checked against recorded histories

Status: current. By a model testing the promises, which had written none of the code.

## The list

The promises are those of the brief and the [guarantees](../docs/guarantees.md), and the 187 that a model listed from the
other pages for 0.5. The guarantees of both releases were compared line by line. The 187 were compared with the pages on limits, liveness,
status reports, agents, relays, the library, commands, security, storage, consensus, poison and the tool, but not with those on monitoring,
configuration, the Python client and packaging.

The design of 0.6 replaces these on purpose: a restore's later fences and token secrets, the rollback after a finalization, programs of 0.4,
the times of failure reports, erasure by `replace` and `remove`, a delta for each epoch, a slow rack's limit on writers, and a cache's map
after an unclean exit. These were weaker at 74ef89b3, although the design does not withdraw them:

| 0.5 promised | 0.6 |
| --- | --- |
| Without quorum, reads are served, marked stale | A member that started without quorum answers 503 to every token with an expiry. In exchange, no expired token reads |
| Fences, and a flow's first 300 changes a second, never wait for pacing | They wait in their commit window, and may get `overloaded` |
| `has_gap` is set whenever epochs were skipped | On a filtered host an update covers a round without it, so a change that the round reverts is invisible |
| An agent that restarts without the cluster serves its cached map | A filtered one serves only the clients whose records it holds |
| 2 GiB suffice for a member | 16,384 watches or barriers can add 1.2 GiB |

## What the existing checks lacked

The fault test records no namespace, snapshot id, filtered host or fence of a host. Its upgrade uses a changed module of this build, its
power losses meet no partition, and each of its restores accepts a loss. The tests with the programs of 0.5 run under load, but without
that checker or power losses. The simulator checks no freshness, and no read.

A driver outside the repository therefore reused the fault test's clients, faults and checker, and added:

- Five members on loop devices **and** in network namespaces. A site's loss cuts off the leader, a follower, two relays and three hosts,
  and then drops the members' unsynced writes. A rack's loss kills both of its relays and two hosts.
- Four writers that hand three namespaces over, add second writers, reassign instances, and allocate and remove snapshot ids. One command in
  five goes to two members at once. A sequential model, written from the manual, predicts every result.
- Four daemons that record, every 50 ms, whom their serving map lets write. That must equal the model, and no daemon may serve by an older
  map after a handover's barrier, even one that is cut off and marked down.
- Two filtered hosts, whose clients record their hashes, snapshot counters and attachments.
- Restores that first try to finish without a decision. Two of seven were complete, and had every epoch of a reached barrier.
- An upgrade from the real members, relays, agent and library of 0.5 (f3c43af1): three members, five, the rollback of the hosts on their
  new caches, of three members and of all, a second upgrade, the finalization and the hosts, with faults between the steps.

Eight of the ten new checks were shown to fail on a corrupted history; those for complete restores and the finalization were not tried so. The
driver needs root and minutes, and its time limits depend on the load, so it is not part of the test suite.

## Runs

At 74ef89b3 with seed 6301, side by side on one machine with 32 cores, at a load average of 100 to 220 from other work:

| Run | Recorded attempts |
| --- | --: |
| The fault test: every fault once; bulk writes; power losses | 32,420; 10,857; 12,717 |
| Tenants and filtered hosts, 24 faults | 22,300 |
| The same, with seven restores, three holds and a power loss of all members | 20,155 |
| The same, with the upgrade and its rollback, 15 faults | 16,645 |
| The same, on a cell's map: a site, all members' power, a rack, the leader, the filtered agents | 23,066 |

**All 64 checks passed on these 138,160 attempts.** The slowest of 20 restarts applied a command after 11.9 s, which includes the 10 s for
which a rebooted bare majority listens for claims.

The cell's map had 10,000 daemons, 250,000 clients and 327,680 PGs. The simulator offered 1,000 commands a second for 100 s, failed, fenced
and evacuated one of three sites, and found no violation. **Its fleet was a sample:** 60 daemons and 1,500 VMs behind 110 agents, without
rack relays or status reports. It applied 90,619 commands, with a median commit of 3 s at that load, so this run says nothing about speed.
The recorded clients took no deltas there, so the reads were compared with the audit trail. The other runs
had a small map and about 100 commands a second.

The same seven runs were repeated after the last fix, at c9adad28 with seed 1799599599: **all 64 checks passed on 150,090 attempts.**

Eight earlier runs at 44fa173e, with other seeds, recorded 168,782 attempts. No time limit of a check was missed in any run. A ninth, with
220 agents, was stopped during its setup, because the machine could not carry it.

## Finds

**A new instance displaced an older one as the writer of an exclusive namespace.** After `client.assign` with `[a, b]` and then `[c, b]`, the
daemons let `c` write, although the manual named the instance that was assigned longest. If one live migration ends in the command that
prepares the next, the running instance could not write. There never were two writers. The control `[b, c]` passed. A model with the code's
rule matched every sample of the five runs that showed it, so nothing else hid behind it. The successor is now the first listed instance that
was already assigned. The record stores no ages, so the manual now states that rule, which differs only among three or more instances.

Two wrong guesses: the first upgrade had no filtered agent, because one that starts below a relay of 0.5 keeps the whole map for 10 minutes.
And the simulator's longest write gap of 42 s in the first run on a cell's map is no missed limit of 30 s. The recorded clients saw a gap of
19 s, and the simulator's commands then waited up to 44 s behind its backlog.

## Not checked by a recording

Identity proofs, scoped reads, the capacity guard and the balancer have only their own tests. So does a refusal with `final: true`, because
every recorded command has a request id. The hosts were killed, but lost no unsynced writes. No tenant's command was open during a
restore. The daemons of the upgrade did not peer. The object store's histories under faults passed once more, unchanged.
