# The fault test of release 0.3

Status: current. Commit: 8130179.

## Problem

Release 0.3 changes the commit, the relay tree, the guards, the barrier and the feed of poisoned epochs. Their authors' tests
use simulations, or one fault on one machine, where SIGKILL loses no unsynced write. The fault test had no check of the guards or
of the canary.

## New checks

| Promise | Recording | Check | Does it detect a bug? |
| --- | --- | --- | --- |
| A guarded command applies only while its check holds | Three operators request a maintenance of one PG's three hosts at the same instant, twice a second, through random members | `guards_hold`: no epoch has two | With a module that ignores evidence, 3 of 6 maintenances violate it |
| No subscriber gets a held epoch | Three holds, during kills of the leader, all members and the relays | `held_epochs_reach_nobody` | Only corruptions of the history were tried |
| A paused canary makes its member stale | The fault `pause_canary` | The existing freshness checks | Not tried |

Holds are in the restore scenario. In the main one, every check that recomputes a hash needs the delta of each epoch, and no
member serves a held one. Result agreement needed no new check: `writes_are_linearizable` rejects an applied `divergent_result`,
and `reads_are_current` a read that misses an epoch which a follower published before the leader.

## Method

Five machines each run one member of several independent clusters, so each fault hits all of them. Every cluster has its own
recording machine. Two machines run the standalone and rack relays, two the recorded subscribers, and four the simulator's fleets.

| Cluster | Simulator, at 200 commands per second | Special |
| --- | --- | --- |
| Direct | 1,700 direct subscribers | A standalone relay |
| Racks | 1,900 subscribers on 160 agents and 40 rack relays | Four more rack relays, which lose power |
| Restores | None | Restored after some power losses of all members |
| Upgrade | That of 0.2: 660 subscribers on 80 agents | Starts on 0.2 and is upgraded member by member between the faults. Agents and libraries stay on 0.2 |
| Holds, from the second run on | None | A record that aborts the canary is added and removed every few seconds |

During the random power losses, the members' links have 4 to 8 ms of delay and their disks 1,500 operations per second. A commit
then takes about 50 ms, so at 300 commands per second each loss finds commands at every step of it.

## First run, at 87ae827

Four minutes. 31 power losses: 12 of all members, 8 of the member that was usually made the leader, 4 of another, 3 of relays (one silent) and 4 of a
subscribers' host. Also two partitions, both one-way partitions of the leader, a paused leader, two slow links, two clocks 2 h
ahead and then behind, and three restores, two of them with a wrong clock.

| Cluster | Applied by the recorder, by the simulator | Epochs | Result |
| --- | --- | --- | --- |
| Direct | 11,927; 48,399 | 41,598 | `library_epochs_increase` 19 times |
| Racks | 12,421; 48,347 | 43,175 | `library_epochs_increase` 12 times |
| Restores | About 13,000 | 17,385 | `library_epochs_increase` 6 times |
| Upgrade | 11,004; 48,125 | 37,272 | `barriers_outlast_down_daemons` 40 times; the simulator's `expected_status` |

No disk was lost, so `lost_disk_serves_nothing` had no evidence. A new command was applied at most 1.8 s after a restart of all.

- **`library_epochs_increase`: the fault was wrong.** After a power loss of its host, a client served its cached epoch 21,348,
  as stale, although it had held 22,615. The high-water mark is not synced, and is trusted only within one boot of the kernel. This
  power loss drops unsynced writes without a reboot, which no machine does. From the second run on, each start of a host gets a new boot id.
  The check is unchanged, and a second person has checked the reasoning.
- **`barriers_outlast_down_daemons`** failed only while every member ran 0.2, which does not make that promise.
- **`expected_status`:** until the finalization, a new gateway refuses `daemon.replace` and `daemon.remove` without `force`,
  also for a disk that was never used. That is a documented step of the upgrade. The simulator keeps only 100 violations, all of
  this kind, so its other checks give no verdict for this cluster.
- **A kept module is not synced.** The first power loss came within a minute of the first start, and tore the module of 0.2. The
  upgraded members detected that, and ran it in the interpreter with the same results.

## Second and third runs

Both repeat those faults, and add the destruction and replacement of a member's machine, whose successor starts cut off from its
peers. The upgraded cluster is then finalized, loses power, and is rolled back to 0.2 member by member. The second run uses the
first one's seed, and confirmed that the power loss keeps the kernel's boot id. The third has another seed and shorter gaps.

| | Second, at d795ece | Third, at 978a2fd |
| --- | --- | --- |
| Power losses: all members, one member, relays, hosts | 13, 12, 3, 4 | 14, 17, 8, 5 |
| Direct: applied by the recorder, by the simulator | 16,368; 63,136. Passed | 13,886; 59,964. Passed |
| Racks | 16,504; 62,382. Passed | 13,751; 59,796. Passed |
| Restores: three | Passed | Passed |
| Holds | 58. Passed | 69. Passed |
| Upgrade and rollback | 14,376; 62,476. The two failures of the first run | 12,171; 59,723. The same |
| Slowest restart of all, until a new command is applied | 2.3 s | 2.7 s |
| Slowest subscriber: direct, racks | 37 s, 8 s | 49 s, 9 s |

**The slowest direct subscriber.** In the first run it was 10.5 s behind. In the later ones its delay begins when the links
of the standalone relay and of one member are limited to 1 Mbit/s, for 12 s, and ends during the following power losses. Subscribers that kept their
connection were up to 25 s behind. No check bounds this time, and every recorded subscriber that lagged was stale. The pacing of relays
changed between the runs, and so did the relay's machine, which gained a cluster and a core. The causes were [found later](saturated-link.md).

**Not checked on separate machines:** the barrier of daemons that serve by peering, guards of erasures, restores with a cache or
with later fences, changes of the membership, a rack relay's authority, the limit on bulk writes, and new commands before a finalization.
Tests on one machine cover each.

## Reviews

- **The barrier returned too early** if a primary that serves by peering had been down for over 3 s, and its peers had been cut
  off with it and kept renewing its lease. Found by reading, and fixed with a test; see [barrier.md](barrier.md).
- Reading the tentative entries, renewals, followers' votes, read confirmation and the evidence check found no wrong answer.
- The first rule for [abandoned incarnations](abandoned-incarnations.md) could have hidden a real loss. It was corrected before it landed.
- Of the changed tests, one had lost coverage: nothing pinned the fuel prices of `host_v2`, on which the module of 0.2 runs. It does again.
