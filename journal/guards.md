# Guards against ordinary mistakes

Status: current. Commit: 9e02805.

## Problem

The first guards counted daemons and judged each command alone. Without `force` they applied weight 6820 for 6.82, weight
0.000001 for three quarters of the daemons, a lower `size`, and one batch that marked down, marked out and removed all
replicas of a PG. They also refused safe commands: importing new daemons lowered the in ratio.

## What a batch is judged by

| Option | Result |
| --- | --- |
| Each command alone | Small steps evade every threshold, and a step that the next one undoes is refused |
| The whole batch; a record is exempt if its last write is forced | A forced change of a quota excuses an earlier unforced change of the same pool's size |
| Each sequence of unforced commands, at its end (chosen) | `force` excuses only its own command |

`daemon.remove` and draining compare with the start of the request instead, or a forced `mark_down` in the middle would
hide that the daemon was in. Batch boundaries now change outcomes, so the property test that they do not uses forced commands.

## Ratios by weight

The first guess, in weight over total weight, does not detect weight 0.000001: the denominator falls with the numerator.
The denominator needs the weight that the daemon had.

| Option | Result, by calculation |
| --- | --- |
| The highest weight that a daemon ever had | The reference workload reweights between 6.00 and 7.64, which alone could lower the ratio to 79%. A corrected mistake would count forever |
| The weight in after a request, against that before it | One command for each daemon passes |
| `drained_weight`, set by a cut to under a tenth (chosen) | Ordinary and gradual reweighting change no ratio. A deliberate drain in several requests passes |

Correcting 6820 to 6.82 is also a cut to under a tenth, so a cut drains only if it ends below a tenth of the largest other
weight as well. `is_empty` is a field because the other fields cannot tell a new daemon that booted under `noin` from one
that was marked out automatically.

A ratio by weight makes one mistake easier: a small device class can be marked out whole. The guard on emptied failure
domains covers that, and a `host.move` that merges racks.

The largest other weight and the spellings of names come from indexes, four entries for each daemon. A scan would read
40,000 records for each reweight at 10 times the reference map.

Fuel without `force` at 10 times the reference map, where a command may use 50 million:

| Command | One | Batch of 1,000 |
| --- | --: | --: |
| `daemon.create` | 9,200 | 8.3 million |
| `daemon.reweight` | 5,500 | 4.5 million |
| `daemon.mark_out` | 5,100 | 14.4 million |

The batch of `mark_out` first exceeded the limit. The guard searched each daemon's rack for an active one, and every search
paid for skipping the index entries that the batch had deleted. It now searches each domain once.

## Source addresses

A fence applies to the address that a relay observes, which the map did not know.

| Option | Why not |
| --- | --- |
| The gateway asks the relays before it submits a fence | Puts a query of every relay before each fence, and map logic outside the sandbox |
| A field of `daemon.boot` | The earlier module rejects the field, so no daemon could boot during an upgrade. Misses daemons that are already up |
| `daemon.set_source`, in the system section (chosen) | Makes no epoch and changes no daemon's version. The earlier module rejects only this command, every 30 s, so the guard starts at most that long after the finalization |

## Seen instances

`blocklist add --wait` must tell a mistyped instance from a dead one.

| Option | Why not |
| --- | --- |
| Each relay remembers its ended sessions | The relay often dies with the VM, and a restart forgets all |
| A replicated record for each instance | 60,000 writes when the fleet starts, and a map that subscribers can grow |
| Every gateway keeps a table in a file (chosen) | Five copies, no log entry, a fixed size. A loss gives a false alarm and never a false success |

## Request ids under a flood

Results were trimmed by count alone, so any principal could displace the ids of all others. Refusing cancellations by
readers does not stop an orchestrator, and a rate limit on cancellations does not stop valid commands. A limit for each
principal needs another store format. Trimming is local to a member, so it now stops at a result that is under an hour old,
unless its principal has a quarter of the window by a sample of 16. 20 million further results bound the disk.

## Import

The recorded results said which batches were applied, not what still exists. A repeated import now reads the map. It
recreates missing daemons, which start down and out, and only names other missing records: recreating a client would undo
its revocation. Variants of the sample files (149, as spreadsheets and editors save them) gave no silent misread in the
parser; a class with a stray period became a separate class. Reading the parser found two ways to lose rows: an unclosed
quote, and rows above the header.

## The rules, as of release 0.3

| Change | Is safe only if |
| --- | --- |
| Marking out or draining | At least 75% of the weight stays in |
| `daemon.mark_down`, `daemon.replace` | At least 30% of the weight stays up |
| Marking out, weight 0, `host.move`, `daemon.update` | It empties no failure domain of a pool that then has fewer than its `size` |
| A new or raised `weight` | It is at most 10 times the largest other weight, both before and after the request |
| `daemon.remove` | The daemon is down and out, and was so before the request |
| `pool.create`, `pool.update` | `size` is not 1, and neither `size` nor `min_size` falls. A lower `pg_count` is refused even with `force` |
| `daemon.mark_down`, `daemon.replace`, `daemon.remove` | Each temporary acting set with the daemon keeps `min_size` daemons up |
| `daemon.mark_lost` | Never |
| More PGs, or another class for them | The PG copies (`pg_count` times `size`) of all pools, and of the pool's class, are at most 500 per daemon or 65,536 in all. Every subscriber places each PG after a change of the topology |
| `pool.update` of `failure_domain` or `device_class` | It is not from `rack` to `host`, and the pool then has `size` failure domains. Clearing the class is always safe |
| `pool.create` with `id` | The id is among those that a restore skipped |
| `pool.delete` | The pool has no grants, and had none before the request |
| A new name of a host, rack or device class | It does not differ only in case or a final period from one that a daemon has |
| `blocklist.add` of an address or range | It is at most a /16 (IPv6: /48), and contains no address that a daemon publishes or last connected from |

A cut to less than a tenth of its weight *drains* a daemon: it counts as out, with its earlier weight, until the weight is
back above that tenth. Smaller steps drain nothing unless they have `draining`, nor does a cut that stays above a tenth of the largest other weight.
A forced weight other than 0 counts as the daemon's new capacity.

The in ratio ignores daemons that have never been in with a weight, so an expansion does not lower it. Daemons that are
out count until they are removed. The up ratio counts only daemons that are in and have booted. A ratio that is already
low forbids only changes that lower it.
