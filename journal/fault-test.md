# The fault test

Status: current. Commit: 3781976.

## Problem

The simulation has no RocksDB, TLS, sandbox, gateway or relay, and the integration tests inject one fault into a mostly
idle cluster. Neither shows that the promises hold for clients of real processes, and both trust the server's own code.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Linearizability | Search all orders, or verify the order that the audit trail claims | Verify. The time is about linear, and a wrong trail cannot pass: its order must respect real time, and a sequential model must reproduce every answer and every epoch |
| Seeing a write that should not exist | A new record per command, or a fixed set of registers | 500 rarely written registers and 8 contended ones, both written by each command. A new record per command would grow every snapshot |
| Partitions | TCP proxies, or network namespaces | Namespaces with `blackhole` rules. A proxy acknowledges bytes itself, so it hides retransmission backoff, and members learn each other's addresses from the log. Proxies were not built |
| Timeline on separate machines | The injector's schedule, or measurement | UDP heartbeats beside each member, collected on the load machine, so the history has one clock that is never stepped |
| Timing in checks | A grace period everywhere, or none | Safety has none: a read that begins 1 ms into a partition must be stale. Only errors and heartbeats get 3 s |

## Does it find bugs?

The first run passed, which proves little. Four bugs were therefore planted in the real server. The last three were in
one build, so their counts overlap.

| Planted bug | Violations |
| --- | --- |
| An empty disk counts as intact in recovery | `no_epoch_without_quorum` 592, `lost_disk_serves_nothing` 53; the cluster did not converge again |
| Reads skip the read barrier | `reads_are_current` 149, `stale_reads_without_quorum` 53 |
| The leader ignores request ids | `one_outcome_per_request_id` 735 |
| `unknown` is answered as `refused` | `refused_never_appears` 5, in four faults |

## Write gaps

`fault-test run DIRECTORY --duration 150 --faults cut_leader_link delay_leader_fsync delay_follower_fsync kill_leader pause_leader`,
8 faults of each kind on a shared 32-core machine. The writers' own pauses make gaps of about 60 ms.

| Fault | Median, maximum gap of the cluster (ms) | On the affected member |
| --- | --- | --- |
| 500 ms per `fsync` on the leader | 60, 162 | Up to 1,984 ms |
| The same on a follower | 65, 111 | Up to 2,044 ms |
| Cut link between the leader and a follower | 66, 550 | That follower refuses writes until the link returns |
| SIGKILL of the leader | 60, 76 | |
| SIGSTOP of the leader | 415, 453 | |

The gap on a member with a slow disk is an upper bound. Its two writers also send commands that are refused, and a
refusal waits for a read barrier, which waits for that disk.

## What failed

### 64,000 subscribers on the members' own relays, with a fault every 6 s

- `stale_heartbeats_without_quorum` failed twice. The test was wrong: its subscriber gave up each handshake after 2 s,
  was not admitted for 25 s while the fleet reconnected, and so could see no heartbeat. The check is unchanged. The
  subscriber now waits 12 s, like the client library, and must be connected before an outage begins.
- The simulator's `progress` check failed: in the last 35 s of its 60 s timeout, 150 to 450 subscribers were not current
  at any one moment. A second run converged, which does not clear it. The suspected cause is that a client that moves to
  its preferred relay closes its working connection before the new relay has admitted it.
  Moves now keep the old connection until admission. Of two reruns with the same seed, one passed. The other, on a busy
  machine, was ended after 180 s with 58,894 subscribers current and that count still rising.
- Daemons had no priority while the fleet reconnected, so a fence took 31 s (p50) to reach all of them. With priority it
  takes 1.9 s. Clients seem to pay for it: they returned at about 1,800 per second instead of 4,000, in one run each.

### Five separate machines

- After a power loss of the relays, which sends no RST, some clients got no epoch for 81 to 131 s, although they
  reported that they were stale. A client never writes, so it kept the dead connection and only probed, with a backoff
  of up to 32 s. No named check failed; the simulator's propagation times showed it. With TCP keepalive and a 4 s cap on
  the probe delay, the slowest client took 10.5 s under the faults that had caused the 81 s.
- `stale_heartbeats_without_quorum` failed 10 times, and in a local run `lost_disk_serves_nothing` failed 235 times. Both
  were the recorder's fault. Epochs had become five times as frequent, one Python process read frames up to 68 s late,
  and it recorded the time of reading. Subscribers and daemons now have their own processes, and sockets are drained
  before a disk is erased. The checks are unchanged.

## Runs after the last fix, at e6ad137

| Run | Faults | Recorded | Result |
| --- | --- | --- | --- |
| Five machines of 2 cores, 20 minutes, beside 200 commands/s and 1,000 subscribers | 92: power loss (5 times of all five), partitions, pauses, slow disks, clock steps, one replaced machine | 64,456 applied commands, 81,193 reads, 84,700 epochs | No violation. A new command at most 1.8 s after each of 24 restarts of a majority. The upgrade and lost-disk checks had no evidence and were skipped |
| One machine, 5 minutes, beside 200 commands/s and 64,000 subscribers | 42, of all 27 kinds | 20,776 applied commands, 25,508 reads, 23,749 epochs | No violation in 24 checks. With a fault every 7 s the clients never all caught up: the slowest was 158 s behind, and the slowest daemon 17 s |
