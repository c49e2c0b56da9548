# Limiting the rate of map changes

Status: superseded by [One delivery delay and two control loops](delivery-delay.md). Commit: 1d6538e.

## Problem

With 64,000 subscribers, 3,000 commands/s from one principal need 7 GB/s from the relays, and raised another principal's
propagation p99 to 7.9 s on an idle machine.

## Options

- **A bucket for each principal on each gateway.** Not built: one gateway must admit 200 commands/s, so five would admit
  1,000 from a burst.
- **One budget for the cluster, charged with the writes of each epoch.** Chosen. Every gateway sees every epoch, so it
  needs no messages, and a batch is charged by its real size. While it is exhausted, a gateway refuses the principals that
  send it over 300 commands/s. Refused commands count, so a burst gets no guaranteed share.

## Measurements

`bench/run isolation --cases normal,burst --rounds 2 --duration 15`. The benchmark itself uses 24 to 26 of the 32 cores,
and other jobs ran on the machine, so the latencies do not separate the burst from CPU contention.

| Budget, changes/s | Burst commands/s admitted | p99 in ms with the burst | p99 without |
| --- | --: | --: | --: |
| 700, heavily loaded machine | 541, 537 | 4,147, 4,330 | 2,527, 925 |
| 700 | 525, 536 | 1,085, 3,678 | 144, 172 |
| 400 (`--setting gateway.relay_capacity=1280000`) | 217, 234 | 1,119, 866 | not run |

The budget is enforced, and no command of the other principal was refused. The target of twice the normal p99 was
**missed** in these runs.

On an idle machine (`e006e30`, 12 s), the default of 700 gave p99 307, 295 and 662 ms, against about 122 ms without a
burst and 7,879 ms without the limit. That is still over twice normal.

## Open

- A principal that sends just under 300 commands/s to each of five gateways is never refused, nor are many slow principals.

## Fences

The budget refused 4,000 fences like bulk writes and counted their retries, so the last took 18 s. Priority commands may
now overdraw it by 4,096 changes. A reserve for each principal on each gateway was rejected: five gateways would admit five
times as much. Not counting refused commands at all would give a burst 300 commands/s on each gateway, so a refused body is
counted once. The limiter now runs after the dry run, which tells whether a command has priority.

## Bytes

The budget was charged with each epoch's records, but a principal's guaranteed rate with the size of its request bodies. A
`host.move` has a body of 60 bytes and publishes every daemon of the host, so its sender stayed below the guaranteed rate
and was never refused. Charging only the budget by bytes would therefore have changed nothing. Now the dry run reports the
bytes that it wrote to published sections, and both are charged in those. The unit is 128 bytes, because the updates with
which the default capacity was measured publish 129 bytes each (the whole reference mix: 106), so `relay_capacity` keeps
its meaning. The dry run also counts writes that change nothing; excluding them would cost a lookup per write.
