# One delivery delay and two control loops

Status: partly superseded by [Why 0.3 was slower than 0.2, and the revised rounds](relay-rounds.md). Commit: e0a5f1d.

## Problem

Twelve mechanisms paced the stream, each added after one experiment, and none knew what a subscriber had applied. Without relays,
2,200 agents on separate machines raised the commit p50 from 7.5 to 38 ms, because Paxos waited behind the fan-out. An agent that
was paused 96% of the time left no sign, and `relay_capacity` was a guess that did not apply to agents at all.

## The signal

| Option | Result |
| --- | --- |
| Acknowledge every write | Not built: it doubles the packets, which are the limit |
| Put the held epoch into confirmation requests | Not built: a process that resumes reads its socket before it runs its timers, so a mostly paused agent would always report the newest epoch |
| **A probe after some writes, answered at once** | Chosen. About 250 per second for each tier of a process, and at least one per second for each agent |
| Use `report_held_epoch`, which the library of 0.2 answers, as that probe | Not built: the protocol of 0.2 permits it only for daemons. Those downstreams share a fixed rate instead |

The baseline is the kernel's minimum round-trip time. A minimum of our own samples would need many for each connection, and a direct
client is probed only every 13 s in a fleet of 64,000. An overdue probe counts again in each probe interval, with its age; otherwise
a stalled receiver gives fewer samples than a prompt one. A parent shifts a relay's histogram by its mean delay to that relay, so no
clocks are compared.

## The relay's loop

The loop holds the write rate times the queueing delay, which is the number of its own queued writes, below a limit. A fixed
target for the delay alone would not do: an idle virtual machine already shows 1 ms, which must not slow a member that feeds 22
relays, while a member with 440 agents has to react to 1.5 ms.

### Separate machines

Five members and 55 machines of 40 agents, 4 cores each, with a round trip of 2 to 3 ms. **Each row is one run of 8 or 10 s** with a
rack failure, and only rows of one session compare. Times are in ms.

| Session, members' steal | Without relays | p50 | p99 | Commit p50 |
| --- | --- | --- | --- | --- |
| 1, up to 1.2 cores | No fleet | | | 11.2 |
| | A fixed round of 25; 45; 100 ms | 100; 100; 134 | 153; 138; 171 | 52; 26; 22 |
| | The loop, limit 8 | 133 | 175 | 16.9 |
| | etcd, 40 ms batches | 64 | 107 | 46 |
| 2, 0.1 cores | No fleet | | | 7.5 |
| | ad3a4a8 | 83 | 127 | 38.4 |
| | **The loop, limit 8** | 108 | 165 | **10.0** |
| | Limit 16 | 83 | 185 | 12.9 |
| | etcd, 40 ms batches | 52 | 76 | 38.6 |
| 3, up to 0.8 cores, and 2 on agents' machines | No fleet | | | 10.9 |
| | Limit 8; limit 5 | 145; 159 | 408; 291 | 25; 27 |

**Both targets are missed.** The commit takes 1.33 times that without a fleet at best, against 5.1 times before, and the price is a later
last subscriber than with ad3a4a8. The limit is the member's CPU: at 16,000 packets/s its two network processes took a core, the kernel's
interrupts and steal another, and its own roles 0.8. Seven tenths of etcd's p99 needs more packets than etcd sends, and etcd's own commit
takes 38 ms at its rate. So a fleet of this size needs rack relays, with which the commit took 8.6 ms in session 2.

Sessions 1 and 2 ran earlier versions; see below. In session 3 a queue of a twentieth of the round stretched it beyond the interval,
and a slow member paced its few rack relays by up to 7 ms. A tenth, and no strict limit for up to 32 downstreams, were chosen afterwards
and are not measured here.

| Session | Limit of a rack's relay | p50 | p99 | Median machine's p99 |
| --- | --- | --- | --- | --- |
| 2, one copy | 32; no loop | 34; 36 | 213; 215 | 82; 89 |
| 3, two copies | **32**, two runs | 43, 52 | 296, 366 | 66, 66 |
| | 8; 4 | 68; 75 | 234; 206 | 90; 114 |

With 3,000 commands/s from another principal, the slowest fence took 972 and 759 ms, against a target of 150. In the second run the
leader cut the rate to 750 changes/s while its signal rose to 271 ms, then admitted the backlog, and refused nothing. The fence waits
for the slowest machine, which the signal ignores by design.

### One machine

32 cores, one run of 8 s each; p99 in ms. ad3a4a8 was not run beside it, and the same build also has an epoch for each commit and the canary.

| Local receivers are judged by | 2,200 direct | 64,000 direct | 2,200 agents |
| --- | --- | --- | --- |
| ad3a4a8, published | 14 | 131 to 156 | 85 to 119 |
| The median, with a limit of 32; 16; 8 | 16; 23; 24 | 782; 357; 332 | 689; 815; 590 |
| **The 90th percentile, 3 ms and 16** | 38, after a failed run | Not finished in time | Failed, probably at a timeout of 60 s; rounds of 20 to 43 ms |
| The same with 6 | | | 386, p50 103 |
| A fixed round of 80 ms | | | 321, p50 88 |

**These are worse than ad3a4a8.** With agents the median delay was 4 ms while the 90th percentile was 25, so the
first rule kept a round of 13 ms on a machine without reserve. But a fixed round that leaves 12 cores idle has a long tail too, and the
2,200 direct subscribers were written to at once in every run, so pacing is not the only cause. At 64,000 the round stayed at its interval and the
members took 16 cores; slices were then restored to 64 writes, and pacing to 75% of the round.

A second series ran beside ad3a4a8, one run of 8 s each, as p50 / p99 in ms. The steal in cores is in parentheses where it exceeded 0.1;
those runs say little about their variant.

| Variant | 2,200 direct | 64,000 direct | 2,200 agents |
| --- | --- | --- | --- |
| ad3a4a8 | 8.6 / 14.2 | 114 / 129 | 30 / 133 |
| The loop | 8.2 / 27.8 | 126 / 170 | 155 / 558 (2.1) |
| Seals at least 3; 10; 20 ms apart | 8.7 / 40.6 | 124 / 165 | 309 / 760 (5.1) |
| A fixed round of 1; 100; 80 ms, the last with 20 ms seals | 8.5 / 13.8 | 126 / 186 | 98 / 350 (0.9) |
| Another machine, after e459e41: a round that decays without samples | 8.3 / 26.4 | | |
| Also no jump and no round beyond the interval for local receivers | 9.0 / 14.4 | 539 / 1,155 (4.0) | 207 / 626 (4.9) |
| A fixed round of 25 ms | | | 56 / 271 |
| The same with 10 ms seals and no probes | | | 79 / 464 (3.1) |

- **2,200 direct: the jump.** While the fleet connects, probes wait behind handshakes and snapshots. The round jumped to 41 to 57 ms, and
  the load's first second set the p99. For local receivers the jump now ends at 100 us per downstream, as in 0.2.
- **Fewer epochs gain nothing** for direct fleets, so no seal interval was restored.
- **The larger fleets lose with a fixed round too**, so the loop is not their only cause. At 64,000 the round stays at its interval, and the
  relays take 13.2 cores against 11.0 and the receivers 10.7 against 9.9. A profile at 16,000 showed no single large new function; the
  largest were `DeliveryReporter::collect_status` and `DeliveryMonitor::append_probe`. With agents and a round of 25 ms, the relays take 4.9
  cores against 3.2 and the agents 12.6 against 11.7. Local standbys had up to twice the announcements of 0.2, whose interval is restored;
  that change was not measured by itself.

The result then ran alternately with ad3a4a8, with the workload of `bench/run propagation --duration 8`. Time allowed three rounds only for
the first case, and the machine was noisy. Each run is p50 / p99 in ms (steal in cores).

| Case | ad3a4a8 | With both changes |
| --- | --- | --- |
| 2,200 direct | 22 / 63 (7.9), 17 / 31 (5.3), 8.2 / 13.3 (0) | 9.7 / 16.6 (0.4), 9.2 / 20.2 (0.8), 8.9 / 15.9 (0) |
| 64,000 direct | 280 / 869 (4.0), 383 / 662 (6.4) | 268 / 443 (2.8), 168 / 301 (0) |
| 2,200 agents | 64 / 194 (4.9) | 152 / 595 (4.3) |

**Without steal, both direct fleets are still slower than with ad3a4a8, and the agents' p99 is three times as long at equal steal.** The causes
were [found later](relay-rounds.md).

### What failed

- **A gain for each sample, and one sample for each overdue probe.** In the simulation, a link that suddenly carried a fifth of the
  writes had a queue of seconds before the round had grown. Then every probe was unanswered, and the loop had no input. Overdue
  probes now repeat, and the round jumps to a queueing delay that lasts for two updates.
- **A larger gain for lasting errors** cured that too, but also reacted to the large epochs of a rack's failure, which no round shortens.
- **Counting the writes to standbys** in the rate. They are a third of a member's budget, so the round moved between 48 and 82 ms when the
  delay moved between 1.2 and 1.7 ms, and the slowest of ten processes sets the propagation time.
- **Stopping at the configured interval**, as the design had it, was not built. A link that cannot carry the interval then queues without
  bound, as in [separate-machines.md](separate-machines.md). In the simulation, 200 agents behind 1,400 packets/s now lag by about 200 ms.

## The leader's loop

Its target and gains have [changed since](bulk-admission.md).

Relays report the delay of each connection that feeds daemons, by rack. The leader drops the worst rack and a twentieth of the rest. A
median would have needed no racks, but it ignores two slow racks of five, and a rack's relay could claim any number of daemons.

Simulation: 12 daemons, one flow of 200 changes/s and one that offers 10,000. The normal flow never waited more than 10 ms.

| A daemon applies, changes/s | Batch | Bulk changes/s admitted | Worst lag of a daemon, ms |
| --- | --- | --- | --- |
| 100,000 | 20 | 9,070 in the first 2 s | Under 5 |
| 3,000, integral term only | 20 | 1,880 | 425 |
| **3,000, with the proportional term** | 20 | 2,500 | 145 |
| 2,000 | 1,000 | 750 | 555: one batch takes 500 |
| 800 | 1 | 446 | 775 |
| 100,000, but 100 in one rack and one more host | 20 | 9,070 | |

The delay reaches the leader later than a reweight of every daemon takes to commit, so the rate starts at 1,000 changes/s and doubles
every 100 ms. That costs a healthy fleet about 0.2 s for each burst. The controller's commands are not limited: a delayed mark-down costs
more than a delayed fence.
