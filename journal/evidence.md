# Evidence that the module checks at apply

Status: current. Commit: bce3e5d.

## The problem

Release 0.2 checked status reports and subscribers in the gateway, and relied on the command reaching the log soon and on
the same map. Each of these passed without `force`, and is a case of `test_guard_evidence.py` that fails on ad3a4a8: a batch
that first moves a copy, a paused gateway, concurrent maintenances, a retried `client.assign`, a first split on a lagging
member, and two replacements just after the first reports. Reservations and a wait of 30 s after a leader change were
patches on the same assumption.

## What the evidence names

Only the last option was built; the sizes of the others are computed.

| Option | Verdict |
| --- | --- |
| The reports of the affected PGs, with placement at apply | Exact. But a rack has 19,000 PGs: 300 kB in the log, and more than the fuel of a command to place them |
| One counter that every change of placement raises | The reference workload raises it many times a second, so a guarded command would starve |
| One counter that every withdrawal raises | A flapping daemon anywhere starves commands everywhere |
| **The daemons whose copies were counted** | At most one number for each daemon. The daemon's record already shows whether it has stayed up, so ordinary commands pay nothing |

A reweight or an override between the check and the apply does not invalidate evidence. It removes no copy and is not
guarded, so the result is that of the order in which the guarded command came first. That
[was wrong](evidence-ignored-placement.md), and such a change now makes evidence stale.

The list of daemons alone has a hole. Command 1 is judged safe for daemon B. A PG then moves onto B, and command 2 counts on
that copy and is applied. Command 1 never saw that PG. So a counter also orders the requests that pass on reports, and nothing else
raises it. An epoch could not serve instead: a command knows only a lower bound of its epoch.

The handlers add the preconditions as they run, in the dry run and again at apply, and the evidence must include them all.
That deleted the hooks which guessed from lagging records what the log might do, where both feature bugs were.

The seeded simulation found one more case, which release 0.2 has too. A daemon that is out is in no placement, so only a
report shows that a PG still counts on it, and a new leader without reports passed its stop. Such a stop now needs every PG
reported. My first guess, an outdated report of a primary that had returned, was not the cause, but can have the same effect: the reports of former primaries now
count too in deciding which PGs a daemon holds.

## Stale evidence does not bind the request id

A rejection would make every client retry with a new id. Instead the gateway judges again and resubmits. A copy of the
first submission can still arrive, and may be valid again by then, for example after a maintenance has ended. So a gateway
that has submitted never refuses: it submits its denial, which the log records as `unsafe_change`, or answers `unknown`.

## Without reports

Requiring `force` from a storage system that sends no reports would also switch off its other guards. Passing everything
let three failed racks be drained and removed. Now an erasure is judged on the map with every down daemon restored to its
weight, and needs one readable copy. It errs only towards asking for `force`. A command that passed without reports is
valid only until the map records the first, and until then the controller passes none on reports.

## Acting sets

The controller compared only the current mapping and a sequence of one byte. It now retains 10 s of versions of the
topology and the pools, and walks back to the request's epoch; the placement filter skips most versions. Rejecting a request after
any change of the topology would starve peering under reweights. Stamping each PG at each epoch would cost a pass over all PGs
on every member. The library polls the map, so it cannot see a change that is undone: it names the epoch of the decision.
A group's `change_count`, sent as evidence, covers a command that is delayed past 256 changes, without changing the
format that old libraries read.

## The survey

Each survey placed every PG, and waited 25 times its duration before the next. The controller now keeps the placements,
and places a PG again only if the placement filter or one of its own records says that it may have changed. A change of
`up` alone needs no filter. It keeps a summary of each PG too, and renews it when its placement or its primary's report
changes. One survey answers all waiting reads of the usage, and commands have their own limit and go first.

CPU time of one survey with all PGs reported, as the range of three runs on a heavily loaded machine:

| | Reference map | 10 times the size |
| --- | --- | --- |
| ad3a4a8: every survey and every query | 280 to 350 ms | 8.8 to 10.3 s |
| The first survey of a leader | 370 to 380 ms | 5.1 to 7.1 s |
| No change | 10 ms | 77 to 104 ms |
| A fifth of the daemons have reported again, as in each second | 29 to 35 ms | 315 to 510 ms |
| After a mark-out | 47 to 48 ms | 280 to 400 ms |
| The check of a stop | 20 to 22 ms | 120 to 180 ms |

A table with each daemon's boot epoch and report, in place of reading its record and an ordered map, took the fourth row from
820 to 1,010 ms down to that figure at 10 times the size. Diffing the records costs 10 ms, but needs no stream of deltas to
the survey's thread, and also serves for maps that never existed.

## The rules, as of release 0.3

| Step | Is safe if |
| --- | --- |
| Stopping | Each PG that an up daemon of the selection serves, is assigned or holds is reported as active, and keeps `min_size` complete copies in its acting set without the selection and the daemons in maintenance. For a daemon that is out or drained, and just after a leader change, every PG must be reported |
| Erasing | The same holds for its down daemons too, and every other PG is reported as active, because an inactive PG may be waiting for any daemon |

The verdict travels with the command as **evidence**, and the module checks at apply that it still holds:

- It is less than 10 s old by the log's time.
- Each daemon whose copy it counted has stayed up, and is neither newly out nor in maintenance.
- No affected pool has a higher `min_size`, and no other guarded request has passed.

Otherwise the gateway checks the request again. If that goes on for 10 s, the outcome is `unknown` with the code
`stale_evidence`: retry with the same request id. No other traffic invalidates evidence.

If no daemon has ever reported, only the map can tell. `daemon.mark_down` passes, and `maintenance.enter` does not. An
erasure passes unless too few other daemons of one of its PGs are up to read it, with every down daemon counted as in at
its full weight: nothing shows that it handed over its data.
