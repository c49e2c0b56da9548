# Deciding which side of a data-network partition goes down

Status: superseded by [failure-reports-with-proof.md](failure-reports-with-proof.md), after it was extended by healthy-side-marked-down.md, void-failure-reports.md and five-failure-epochs.md. Commit: fe07a93.

**Problem.** Two reporting hosts marked a daemon down. When one rack lost its data network but still reached the service,
both sides reported each other, and all 12 healthy daemons of three racks went down (2,254 of 3,800 at full size).
The guard for mass silence restarted its own timeout, so a dead host of two stayed up for good.

**Options.**

| Rule | Outcome |
| --- | --- |
| Require three racks | A cluster with fewer than four racks detects no failure for 300 s. Not built |
| Ignore the reports of a rack that is itself widely reported | With one rack of three cut off, all three racks are widely reported, so nobody goes down. Not built |
| Compare: ignore a report if more racks report its sender's rack than its target's | Correct in all ten shapes of `partition_test.cc`, but only if both sides' reports arrive within the 2 s delay |
| Also wait 10 s for a rack that reports most racks | Correct when the healthy side reports 6 s later. **Chosen** |

The same comparison between daemons, by reporting hosts, covers two cut-off hosts of one rack.

**What went wrong.** The first version held an isolated daemon's boot only while it reported a peer that nobody else
suspected. The rest of its rack was still up and reporting those peers, and some daemons went down before their own
first report, so part of the rack went down twice in 7 of 10 shapes. The boot now waits 2 s, or 10 s if most of the rack
is down, and any standing report against peers that have not failed holds it.

Reports that a daemon sent while it was down never count after its boot. Otherwise the end of the hold would let an
isolated rack report first, a whole heartbeat timeout before its peers notice it again.

**Batching.** A fixed schedule (250 ms, then every 750 ms) delayed a lone failure by 250 ms and the end of a burst by up to
750 ms. Sending on every 200 ms gap can make 8 epochs of 2 s of reports. The schedule now sends at once after a quiet
period and on a gap, but keeps any four batches 2.1 s apart in all; 2,000 random arrival patterns check the bound.

## The rules, as of release 0.3

A report counts for 10 s, and its sender repeats it every second until the map shows the effect. A new leader therefore
has every live report within a second. A report is ignored once it is withdrawn, if it concerns an earlier boot of its
target, or if its sender is down or is not the process that booted.

| Reports against a daemon | It goes down |
| --- | --- |
| From three other racks | At once |
| From two hosts, while three other racks report most of its rack | At once |
| From two hosts, or from the only other host that is up | After 2 s |
| From one host, and it has sent no notice for 300 s | At once |

When the data network splits, both sides report each other. The controller believes the side that fewer others report:

- A rack's reports are ignored if most of its daemons are reported, by more racks than report the target's rack. Between
  hosts, the number of reporting hosts decides likewise. Of two equally reported sides, one goes down after 10 s.
- A rack that reports most other racks may be the one that is cut off, so its reports wait 10 s for contradicting ones.
- A process that was marked down by reports boots after 2 s, or 10 s if most of its rack is down. It then stays down for
  as long as it reports peers on two hosts that the others can reach, so keep probing peers while down, and withdraw the
  reports when they answer. The application can also veto the boot.
