# Recovery of a member that may have lost its disk

Status: current. Commit: e4ab227.

## Problem

Paxos assumes that an acceptor never forgets. A member with an empty or restored disk, together with two lagging members, is a majority that never saw an acknowledged write.

## Options and their counterexamples

L is the leader and R the member that lost its disk; A, B and C are the others.

| Option | Counterexample |
| --- | --- |
| Copy the chosen prefix | L, A and R accept an entry and only L learns that it is chosen. R copies from A, B and C without it; R, B and C then elect. |
| Copy accepted entries from three peers | R accepts, is wiped, and copies from A, B and C. Only then does the entry reach A. L counts L, R and A, but R, B and C lack it. |
| Also make three peers promise a new ballot | R had promised a much higher ballot to a candidate that none of the three has heard. That candidate later combines the forgotten promise with a new one. It also costs an election at every restart. |
| Also make three peers sync a new incarnation, which their votes carry | Chosen. Any majority with R's old vote contains one of the three. That peer either voted earlier, and R adopted the vote, or votes later, and voids R's. |

`tests/unit/paxos/recovery_test.cc` has a test for each counterexample.

## Changes to the first design

- **Three peers of four is a majority of all voters, not the smallest set that meets every majority containing R.** The two agree for five members. With four, two peers would suffice until the leader removes one of them and commits with R alone.
- **Replies from all members do not suffice.** Two holders of an entry can each answer while empty, if one is wiped after the other has recovered, although at most two disks are lost at any time. Two consecutive rounds must now reach the same process on every member.
- **Peers that are themselves recovering do not count as the three.** Two machines that were rolled back together would confirm each other.
- **An intact member may finish through one voting peer that reaches a majority.** Otherwise members that are connected only through one other member never vote again after a restart. Its incarnation may then be known to a minority, so a suspect start raises the incarnation by 2^20 instead of 1.
- **The own progress mark does not advance before the new incarnation.** The writes of recovery would otherwise overtake the peers' marks and hide the rollback.

## Found by the simulation

Both were liveness bugs. No seed has violated safety in the consensus core.

- Catch-up fetched one message per round trip, and took 22 s for 518 entries with small messages and a slow link (2 of 20,000 seeds). A `Fetch` is now answered with a whole window, by default 8 messages.
- A member waited forever for the log of a peer that had answered once and could then only send (1 of 30,000 seeds).

## Cost

Time from process start to the first write after SIGKILL of all members, in ms, with `bench/failover/run` on a loaded machine:

| Restarted | clustermap | etcd 3.4.23 | ZooKeeper 3.8.0 |
| --- | --- | --- | --- |
| Five members | 595, 500, 573 | 281, 281, 285 | 1529, 1663, 1936 |
| Three members | 2419, 2371, 2416 | 1785, 556, 369 | 1473, 1461, 1787 |

In one logged restart of five, recovery and the election took 230 ms and starting the process 240 ms. Three members wait 2 s for the other two, on purpose: a peer that appears in that time can expose a rollback. A shorter wait would make that less likely when five machines boot at different speeds.
