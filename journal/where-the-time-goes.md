# Where the time goes in a cell

## Question

With all 260,000 subscribers of a cell and 1,000 commands/s, in which phase does release 0.5 spend the propagation time, and is it
the work, the tail or waiting? The cell has never run whole. Its 8,500 agents need about 500 GiB, and 2,200 already saturate 32
cores, so one machine cannot answer this. With two racks on each machine of 8 cores, it takes 107 machines, five members and one
for the load. With four racks, earlier costs of an agent predict saturated machines, which would measure only the test bed.

## Method

[This patch](where-the-time-goes.patch) applies to f3c43af1. Each relay and agent notes when it has each epoch, every machine samples the
kernel's counters for each thread, and `bench/machines/phase_table.py` prints the rows. On each of 113 virtual machines of 8 AMD EPYC cores:

```sh
bench/machines/run --hosts ... --index N --cases clustermap-racks --subscribers 260000 --duration 20 --rounds 1 --simulator='--rate 1000'
```

That is 10,000 daemons, 250,000 clients, 8,534 agents and 428 rack relays, with poison and the failure of a rack of 500 daemons. Every check of
the simulator held. It differs from a cell in three ways: the map has 524,288 PGs, a rack fails and not a site, and the members have no
sites, although the tunnels between any two machines have a round trip of 1.7 ms. The machines share hosts with other tenants, their tunnels
use their own cores, and their clocks are aligned to within 2 ms. There are two runs, with seeds 1 and 2, and no peer ran beside them.

## The table

Each cell is the typical command and the slowest 1% (p50 / p99), in ms from the scheduled send, for run 1 and then run 2. For each command,
the machines are ranked by when the last of their processes finished the phase. The rows use a sample of 2,700 commands.

| Phase | Half of the machines | 90% | The last | Long tail, 90% to the last |
| --- | --- | --- | --- | --- |
| The caller has its answer | | | 18 / 168; 19 / 379 | |
| A member has sealed the epoch (5 machines) | 18 / 165; 21 / 377 | | 21 / 167; 31 / 395 | |
| Its canary has released it | 19 / 166; 21 / 378 | | 22 / 168; 32 / 401 | |
| The rack relays have it (107 machines) | 25 / 175; 38 / 406 | 32 / 183; 53 / 427 | 66 / 285; 94 / 605 | 30 / 179; 33 / 491 |
| The agents have published it | 32 / 186; 34 / 390 | 52 / 207; 57 / 412 | 115 / 416; 156 / 894 | 61 / 288; 89 / 693 |
| **The subscribers have it** | 32 / 187; 35 / 390 | 55 / 209; 59 / 413 | **127 / 519; 175 / 1,259** | 68 / 398; 104 / 1,056 |
| The limit | | | **7** | |

Over all commands, the propagation p99 is **510 and 1,250 ms**, against a target of 100. An agent takes the first of two copies, so it can
precede its slower relay.

**The limit** is counted, not measured. Five crossings of 0.85 ms (caller, leader, a vote to the other members, rack relay, agent) take 4.3 ms, and
one sync 0.25. A member writes to 86 relays from four processes and a relay to 40 agents, at about 12 µs each, which adds 0.7 ms. Eighty agents of
70 µs on 8 cores take 0.7 ms, and the subscribers poll every 1 ms. It assumes that the hypervisor withholds no core.

What the machines did during the load of run 1, in cores of 8. Run 2 is within 0.25 cores of it, except for the followers' steal of 1.4 and the last machines' steal of 2.5.

| | Computing and sending, by role | Tunnel and interrupts | On disk | Withheld by the hypervisor | Idle | Threads that wait for a core |
| --- | --- | --- | --- | --- | --- | --- |
| Leader | 1.7: replica 0.48, relays 0.38, workers 0.34, controller 0.28, gateway 0.16 | 0.8 | 0.2; the disk is busy 47% | 0.5 | 4.2 | 0.6 |
| A follower | 1.0: replica 0.37, relays 0.36, workers 0.23 | 0.8 | 0.2; busy 54% | 0.4 | 4.9 | 0.3 |
| The first 90% of the fleet | 3.0: agents 2.24, relays 0.38, subscribers 0.34 | 0.9 | 0 | 0.9 | 3.0 | 10.7, of which agents 9.9 |
| The last 10% | 2.7: agents 2.01, relays 0.34, subscribers 0.32 | 0.6 | 0 | 3.0 | 1.8 | 17.2, of which agents 15.6 |

Half of the busy time is in the kernel. A fleet machine receives 22 MB/s in 43,000 packets, for 400 epochs/s of 406 bytes.

## Why the last ones were last

1. **A slower machine.** One machine was last for 46% and for 60% of the commands. The hypervisor withheld 4.7 and 5.1 of its 8 cores, and its
   agents waited ten times as long as they ran. A machine's median delay correlates with its steal at 0.89 and 0.80. Over only the 36 and 43 machines
   with less than half a core of steal, the last subscriber has 47 / 204 and 57 / 421.
2. **Stalls of the commit.** In most seconds the commit's p99 is 22 to 60 ms. It was 106 to 185 ms in the three seconds from the rack's mark-down in
   run 1, and 138 in one of them in run 2. Run 2 also had 114 to 456 ms in its first four seconds. These stalls alone set the median machine's p99. Their cause was not traced.
3. **The fleet slows the commit.** The same members without a fleet commit in 5.6 / 15 ms with poison and 10 / 32 without (1,000 commands/s), and in
   6.9 / 19 at 200 commands/s, one run each. So poison is not the cause, and these runs vary by a factor of two. With the fleet it takes 18 ms, although no
   thread of a role exceeds 0.31 cores: the members mostly wait, for two syncs in series, process hops, and a tunnel that also carries 29,000 packets/s to the relays.

## Beyond the steady load

With a second principal's 5,000 commands/s for 10 s (one run), the others' propagation is 1,010 / 2,100 ms, of which the commit is 897 / 1,907. Fences
keep 53 / 220 ms to the last daemon. No thread of a member's role exceeded 0.35 cores, so these commands waited in a queue. The load generator's thread was
at 0.98 cores, so a part of that queue may be its own. The report's longest write gap of 21 s is unexplained; no applied command waited over 2 s.

## What follows

- The machines of the fleet are busy, so each needs less to do: every agent wakes for two copies of each of 400 epochs/s, and nearly none concerns its host.
  Filtering and range deltas remove that work, and with it the sensitivity to steal.
- The members wait, so their coordination must change: one sync in series, the check outside the serial stage, and fewer packets for the relays.
- The commit's stall around a mass mark-down needs a trace of its own. It would break the target even with an instant fleet.
