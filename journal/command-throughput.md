# Command throughput through HTTPS

Status: partly superseded by [Commit throughput: batches, the fuel bound and the leader's loop](commit-throughput.md). Commit: 39ddf1a.

## Problem

With 1,000 writers the cluster committed about 9,600 commands/s on a loaded machine, and in one run a gateway fell to 118.
Unless stated, the figures below come from that machine, where the rate of one build varied from 7,600 to 18,000.

## Batches collapsed to one command

The fair queue sized a flow's next batch as 4 ms divided by the elapsed time per job of its previous batch. Elapsed time
includes a scheduling delay L that does not depend on the batch, so a batch of n is followed by at most n x 4 ms / L. With
L above 4 ms, batches shrink to one command, and two workers give 2 / L commands/s: 118 at 17 ms. A batch of one does not
grow until L is below 2 ms.

Batches are now sized by fuel, which no delay affects. Fairness still uses elapsed time. With 8 ms added to every write of
one gateway's executors (`strace -e inject=write,sendto:delay_enter=8000`), that gateway answered 206 commands/s before
and 1,275 after, in one run each. The original run was not traced, so this is a sufficient cause, not a proven one.
Stopping and continuing the executors was a poor reproduction (690 against 1,194).

## Other changes

| Change | Gain by itself |
| --- | --- |
| A running batch holds no copy of the records | Copying and destroying tree nodes, 10% of the gateway's profile, disappeared from it. With the change above, CPU time went from 154 to 150 µs, which is within the noise |
| `RecordSet` prefetches a node's keys before its binary search | Cold lookup in 150,000 records: 2,830, 3,070, 3,822 ns before; 2,510, 1,963, 2,935 after. A cached lookup costs up to 40 ns more. Not visible end to end |
| A refused command with a request id passes one read barrier, not two | Not measured |

A refusal or a read still waits for the next seal. Sealing on demand would let any reader raise the epoch rate for all
subscribers, so it was not built.

## Where the time goes

**Wrong guess:** that the gateway limits throughput, and that route matching, JSON and metrics matter in it. None of the
three is among its 40 most expensive functions. It is 30% kernel and 12% TLS, and its most expensive function is the record
lookup.

Microseconds of CPU time for each command, summed over five members (`python3 -m admission.cpu_time`):

| Machine | Gateway | Replica | Workers | Relays | Controller |
| --- | --: | --: | --: | --: | --: |
| loaded | 153 | 375 | 365 | 73 | 20 |
| idle | 135 | 321 | 311 | 39 | 8 |

On one machine, each write is installed in 75 copies of the records: for each member in the replica, the gateway, the
controller, four relays, and the zygote and the executor of four workers. In the workers' profile the module is 19%, and
the record table's lookups, insertions and deletions are over 40%.

## Result

Three alternating rounds on an idle 32-core machine. Both targets are missed.

| | clustermap | etcd |
| --- | --: | --: |
| Commands/s (`bench/run throughput --duration 5`) | 20,774, 19,238, 20,184 | 46,901, 47,458, 48,723 |
| Commit p99 in ms (`bench/run commit --duration 6`) | 4.97, 5.27, 5.49 | 3.17, 4.14, 3.50 |

At 19,400 commands/s a replica's event loop is busy 76% of the time on average, and a gateway's 50%, so the replica is the
probable limit. At 814 µs for each command, etcd's rate would also take 38 cores.

## Open

One zygote for a gateway's three executors would remove 10 of the 40 copies in workers. It needs a change to the worker
protocol and was not built.
