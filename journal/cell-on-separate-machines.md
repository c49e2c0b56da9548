# The cell on separate machines

## Question

Does release 0.6 get an epoch to all 260,000 subscribers of a cell within 100 ms at 1,000 commands/s, and does it keep its limits
during a burst and the loss of the leader's site? [Release 0.5](where-the-time-goes.md) took 510 and 1,250 ms.

One machine cannot answer this. A run with the whole map, 290 agents and 40 relays used 50 GiB and did not keep up with its load on
a shared machine, and the cell has 8,534 agents and 428 relays. Filtered maps should let a machine of 8 cores hold four racks instead of
two, so the run uses 55 machines for the fleet, five members and one for the load: 61 instead of 113.

## Method

```sh
bench/machines/run --hosts ... --index N --cases clustermap-cell --variant steady --duration 20 --rounds 1 --seed S
bench/machines/run --hosts ... --index N --cases clustermap-racks,etcd-racks,floor-racks:0.1 --duration 20
```

The programs are those of 75cccd41, with one copy of each pool in each site. The variant `site` ran for 30 s. The 61 virtual machines share
hosts with other tenants, and their tunnels use their own cores. Any two are about 2 ms apart, so no delay was added between the sites. Clocks
are aligned to within 3.5 ms. **Every check of the simulator held in every run.** Release 0.5 and etcd did not run on the cell, so the figures
of 0.5 are from another day, twice the machines, and a run with a rack's failure. All times are in ms. The runs took 187 core-hours.

## Steady load: the target of 100 ms is missed

| p50 / p99 | Run 1 | Run 2 | Run 3 | Whole map, 130,000 subscribers |
| --- | --- | --- | --- | --- |
| Commit | 26 / 106 | 15 / 94 | 19 / 40 | 21 / 112 |
| The last daemon | 59 / 158 | 72 / 766 | 70 / 392 | 64 / 187 |
| The median machine | 69 / 126 | 64 / 145 | 70 / 122 | 32 / 98 |
| **The last subscriber** | 142 / **334** | 183 / **766** | 174 / **1,810** | 105 / 326 |
| The worst p99 of a machine with less than 0.5 cores of steal (their number) | 129 (21) | 221 (30) | 123 (19) | 117 (29) |
| Steal of the slowest machine, in cores of 8 | 3.5 | 1.5 | 4.7 | 4.3 |
| Correlation of a machine's p50 with its steal | 0.84 | 0.86 | 0.83 | 0.92 |
| Busy cores of the median machine; of the leader | 3.7; 3.3 | 3.6; 3.2 | 3.7; 3.5 | 4.1; 3.1 |

A machine with four filtered racks used 6 GiB. The whole map ran with half of the fleet, so two racks on each machine, because four would
have needed about 27 of its 32 GiB.

Where the time goes:

1. **The tail is one machine.** In each run a machine whose cores the hypervisor withheld set the p99. The median machine is steady at 122 to 145,
   against 187 and 390 in 0.5, with twice the agents on it.
2. **The median machine misses the target too.** Its typical command takes 15 to 26 to commit and then 43 to 51 more. With the whole map, and half
   the agents on a machine, that step takes 11. The rounds of filtered hosts explain up to 25 of the difference, or 50 when one of a rack's relays is
   late. So filtering halves the machines, and costs about 35 ms at the median.
3. **The agents start about 16,000 generations in 20 s,** two each, all by compaction. Each makes 30 subscribers map a new store. Its share of the delay was not measured.
4. **The commit** is at 15 to 26, against 7 to 9 at the reference size on the same members. In each run one member lost 2 to 2.5 cores to steal. The rest was not traced.

The next experiments are a shorter `filtered_interval_ms`, and a larger threshold for the compaction of a small store.

## A burst: missed

One run. The second principal offered 5,000 commands/s for 10 s with at most 800 outstanding, and **892/s** were applied, none refused. Meanwhile the
first principal's commit took 322 / 539, the last daemon 448 / **1,445** against a target of 250, and the last subscriber 587 / **1,745** against 1,000.
The median machine's p99 was 622, so the commit is most of it. The first principal, at 1,000 commands/s, is as large a flow as the burst that was
admitted, and may have been slowed with it. That was not verified.

## The loss of the leader's site: correct, and slower than its targets

3,500 daemons, 83,500 VMs and two members. Every fenced instance was denied after the return, and exactly the site's daemons went down.

| | Target | Run 1 | Run 2 |
| --- | --- | --- | --- |
| Longest write gap | 1,000 | 1,646 | 2,206 |
| Its daemons are down; epochs | 5,000; 4 | 8,164; 3 | 6,086; 3 |
| The fence is at every daemon | 1,000 | 1,048 | 809 |
| Its VMs are assigned elsewhere | 10,000 | 12,616 | 10,041 |
| The others' p99 to the last subscriber: until the evacuation; during it | | 4,911; 555 | 3,771; 2,374 |
| The same during the return: the last daemon; the last subscriber | 250; 1,000 | 1,581; 1,615 | 2,932; 2,986 |
| Its daemons are up again; epochs | | 10,587; 9 | 25,155; 17 |

The write gap is the longest of the whole run, and includes the wait for one of the load's 800 connections. The failure reports are spread over
the first 2 s, and a small fleet on one machine needs 4.4 to 5 s for the mark-down too. The commit's p99 stayed above 1 s for 8 to 12 s after the failure.
The three remaining members must all vote, and in each run one of them lost over 3 cores to steal. Run 2 had commits of 1 s even before the failure.

## The reference workload: below etcd for the median machine in two of three runs, and never for the last

64,000 subscribers, one rack on each machine, alternating runs. clustermap's includes poison and a rack's failure.

| p99 | clustermap | etcd, with a proxy in each rack | Plain TCP |
| --- | --- | --- | --- |
| The last subscriber | 158, 115, 104 | 120, 112, 75 | 89, 115, 83 |
| The median machine | 28, 31, 33 | 46, 36, 32 | 21, 13, 14 |
| Commit | 15, 14, 15 | 38, 30, 37 | |

The median machine takes 0.76, 1.13 and 1.13 times the commit plus plain TCP, within the target of 1.25. The last subscriber takes 1.32, 1.03 and 1.38
times etcd's, which misses. Even plain TCP needs 83 to 115 for the last machine, so this test bed cannot show a cell within 100 ms.

## What failed

With one thread and up to 4,000 connections, the load collapsed after the site's failure on 8 saturated cores: commands waited up to 33 s. The
likely cause was the generator's own handshakes. It now has one thread and 200 connections for each 250 commands/s.
