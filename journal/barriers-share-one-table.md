# Barriers share one table

**Problem.** Each barrier polled every relay for the sessions of all confirmed daemons, and walked all daemons at each answer. With
40,000 daemons, 20 barriers per second occupied the gateway's event loop, and commits waited for seconds. A principal could have 64.

## Design

- A gateway stores the epoch that each process has confirmed. The entries come from the map, and only an answer that names the
  process raises one. A silent relay therefore confirms nothing, and needs no rule of its own.
- One poll serves all barriers. A relay process sends its list of processes once, and then the most common epoch and the exceptions.
- One pass groups the processes by held epoch, and a barrier compares its epoch with the groups.
- Barriers that lack the same down processes share one query to the controller, which answers for each pool.

These alternatives were reasoned, not built:

| Option | Why not |
| --- | --- |
| Barriers that arrive together share one for the newest epoch | While the canary holds the feed, a barrier for an earlier epoch must still succeed |
| Relays send the lowest epoch, and those below a threshold | With two daemons stuck at different epochs, a timeout would name the healthy ones |
| Relays compare their sessions with their own map, and send a bitmap | A lookup in the map for each daemon and poll, and the relay's map may be ahead of the gateway's |
| Rack relays aggregate too | The members could no longer check for which daemons a rack may speak, and 0.5 needs the entries anyway |
| Reuse the controller's answer for later barriers | A daemon that it counted as confirmed may have been replaced since |

Each new epoch that is polled makes every storage host answer, so a gateway starts a round at most every 4 µs per daemon: 160 ms in
the region. That is most of a barrier's latency under load. A member of 0.5 reports only daemons that hold the queried epoch,
so it is asked for the oldest one that is pending; with the newest, a steady load would starve every barrier.

## Measurements

`python3 -m waits barriers`: five members, five mock relays with 40,000 daemons and the clients, all on 8 cores of a busy machine. The
mocks answer at once, so real agents add their propagation. Every success is checked against what the mocks have confirmed. A
barrier's time starts at its fence's scheduled send. Each figure is p50/p99 in milliseconds.

One pair of runs, with `--rate 20 --count 32`. A second run of the old code was cut off by its time limit, and at 1,000 per second it had not finished after 200 s.

| | Before | After |
| --- | --- | --- |
| Commits without a barrier | 7/34 | 12/38 |
| One barrier at a time | 158/185 | 101/145 |
| 20 barriers per second | 16,700/26,900, and 19 of 80 time out | 167/261 |
| Commits meanwhile | 4,700/26,500 | 14/68 |

At 1,000 fences per second. At first each new barrier repeated the pass over the daemons; it now runs only after a process has changed. The runs
of the two columns did not alternate, and the machine was busier during the second, so only the cores compare.

| | A pass for each update | A pass for each change |
| --- | --- | --- |
| Commits without a barrier | 8/22, 9/21, 10/28 | 13/35, 20/167 |
| One barrier at a time | 55/70, 58/70, 64/87 | 94/133, 73/147 |
| A barrier for each fence | 161/335, 185/343, 174/345 | 274/466, 220/331 |
| Commits meanwhile | 14/42, 17/45, 15/47 | 39/128, 24/100 |
| Added cores of the gateway | 0.25, 0.25, 0.25 | 0.08, 0.16 |
| Commits while 4,000 barriers wait for a silent relay | 10/24; two runs were cut off by their time limit | 14/44, 17/38 |
| Added cores of the gateway | 0.13 | 0.01, 0.02 |

No barrier got 429. Waiting barriers cost commits nothing measurable. A barrier for each of 1,000 fences per second raised the commits' median
by 4 to 27 ms. The mocks, which are Python, share the members' cores; how much of that rise is theirs was not measured.
