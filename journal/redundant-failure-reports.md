# A partitioned site saturated the controller (S51)

**Found by.** A model testing fleets.

**Symptom.** With 6,000 daemons that report all their PG peers, under half of an isolated site was down after 15 s, and commands got 503.

**Cause.** Each open report is repeated every second, also by a down daemon: 490,000 notices per second. The controller looked up several
records for each, stored it, and evaluated all of them again and again. The simulator had 3 or 10 reporters for each daemon.

**Fix.** `relay::ReportFilter` runs in each member's relay and again in the controller. Beyond 4,000 reports in a second it drops one if its
sender has had eight admitted and its target has enough equivalent ones. A daemon that is down or lacks a majority
repeats reports against only eight hosts at a time.
`clustermap-sim --pg-peers-report --failed-racks 7` makes this load.

| Option | Outcome |
| --- | --- |
| A limit or a random sample for each sender | Not built. Three daemons that report a rack of 200 would need many rounds, and so many epochs |
| A limit for each target | Not built. All of a daemon's own reports could be dropped, and it would look dead to the rule for opposed reports |
| Slower repetition in the library | Not built. It leaves the first burst and the libraries of 0.5 and 0.6, and a report may live only 3 s |
| Both limits at once, in the relays | Loses nothing that the rules need, and the order of arrival does not matter. But five members have up to 20 relay processes, each of which keeps its own reporters |
| The same, and again in the controller | Chosen |

The filter distorts the number of hosts that report a daemon, by which reports without a proof are compared. With few racks that can make
a tie, so the first 4,000 reports of a second pass unfiltered. The simulated fleets of `liveness_test` run without that allowance.

With three members, 10,000 daemons and 885,000 reports, the last isolated daemon went down 2.8 s after the last report instead of 5.6 s.
That is one run each on a loaded machine, both with the new library. The controller's main thread was busy 57% of the time.
With library daemons behind agents and rack relays, all 1,750 isolated ones of 5,000 were down after 5 s. With 6,000, the machine
starved the daemons' heartbeats in each run, so that size is unconfirmed.
The simulator's first version probed the witnesses for each report, and stalled for 50 s.

**Cost.** The members' relays still parse every report, and withdrawals are not filtered: a repair sends three for each report. A report may
wait one more second if the one that displaced it is withdrawn. A region's 40,000 daemons were not tried.

**Test.** `NoticesOfAPartitionedSiteGrowWithTheDaemonsAndNotWithTheirPeers`, `tests/unit/relay/report_filter_test.cc` and
`test_only_partitioned_racks_go_down_if_all_pg_peers_report`.
