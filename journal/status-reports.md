# Status reports and required features

Status: partly superseded by [Evidence that the module checks at apply](evidence.md). Commit: 747f2ca.

## The problem

Health was empty while a PG was blocked, and `daemon.replace` of its only copy was applied: the service knew nothing of
the data. 4,000 daemons have 131,072 PG states between them, which change in bursts and are worthless a minute later.

## Where the reports live

None of these alternatives was built; the sizes are computed.

| Option | Why not, or why |
| --- | --- |
| In the log | 131,072 states of about 20 bytes every 5 s are 500 kB/s, several times the reference load |
| In every gateway | No query protocol, and it survives a leader change. But every peer link carries those 500 kB/s beside consensus, and a slow follower is already the worst case for freshness |
| **In the leader's controller** | One link carries each report. The controller needs them anyway, for full flags and splits. A new leader answers "not safe" for up to 5 s |

The table has one entry per daemon, not per PG. With one per PG, a former primary's late report could replace the new
primary's, and deciding at arrival needs a placement on the thread that handles failure reports. Entries are shared
copy-on-write, so a survey takes a snapshot in time proportional to the daemons and runs on its own thread.

The library does not repeat a report. The first plan was to, as for other notices, but a daemon whose PG thread hangs would
then have reported "clean" for ever.

## The guard is in the gateway

Apply must be a function of the log, so it cannot read reports or sessions. The gateway does not parse bodies. The dry
run therefore names its preconditions on a new output channel, and the gateway checks those before it submits.

At first, two requests that were each safe could pass together. The controller now reserves the daemons of a request that
passes for 30 s, which exceeds the time for which a gateway submits it. That left two gaps, each reproduced by a test:

- A request that the dry run rejected reserved nothing, but a member that lags submits it and the log may apply it. It now
  reserves too. The cost is that a mistaken request can block a correct one for another daemon for 30 s.
- A new leader has no reservations, and having no reports does not cover that: they arrive within 5 s, while a command that
  the old leader passed can still be on its way. It now passes nothing for 30 s, unless no daemon had reported when it began
  to lead. Binding a command to the leader that passed it would avoid the wait, but needs a change of the replica; not built.

A member chooses the preconditions from its own records, which may lag behind a daemon's first report, or behind the
boot or failure that makes a feature available. A dry run that omits a check for such a reason now says so, and the gateway
repeats it after a read barrier. That was not a complete fix. `pool.update` said nothing when the member's records showed
gradual splits as unavailable, so a first split could skip the check of old subscribers. And no barrier covers a change
between the dry run and the apply. [evidence.md](evidence.md) supersedes this section.

"Missing reports mean not safe" would have made every `daemon.replace` of a storage system without reports need `force`,
which also switches off every other guard. So a daemon's first report is recorded in the map, and from then on silence
is unsafe, also across leaders and restarts.

A stop looks only at the PGs that the daemons are known to hold. That is wrong for an erasure: a daemon that is down and
out appears in no placement and no report, yet may hold the only copy that a blocked PG waits for. An erasure therefore
needs every PG to be active.

## Features

The key of a record names the feature, so the replica can refuse an old standalone relay without map code. An index of
the up daemons that lack something keeps the check in apply at one seek for each distinct library release, where a scan
would cost fuel for every daemon in each command that might require a feature.

The module of 0.1 rejects a boot with the new field, and the controller cannot tell which module is active. It sends the
field, and omits it for 3 s after such a rejection. Recording features with `daemon.set_source` needed no fallback, but
that command follows the boot by up to 100 ms, in which `feature.require` would have been rejected for no visible reason.
