# Sites, conversions and cleanups in the map

Status: current.

## A rack's site

A rack of VM hosts has no daemon, and a fence of a site must cover it, so a rack's site is a record of its own. Each daemon has a
copy, so that placement and its indexes read one record. The cost is that `rack.move` rewrites the rack's daemons: it passed with
2,000 and exceeded the work of a request with 4,000.

## A conversion pins with one number

An override for each PG would need up to a million records, and a request can write about 17,000. Instead `pinned_pg_count` leaves
the PGs below it on version 1, with their former failure domain, so the conversion and each step write one record. The cost is that
the PGs are released in order, and not those that break the rule first.

Data from another system has no formula, so there each PG gets a pinned override. One that names a daemon of another class adds that
class to the pool's former ones, by which the guards decide whether a daemon may hold the pool's data.

## The default version

| Option | Result |
| --- | --- |
| Version 2 whenever no daemon of 0.5 is up | An upgraded cluster's next pool would lock out its VM clients of 0.5 |
| The first pool asks the relays for older subscribers | `pool.create` would be `unavailable` for 10 s after any member falls silent |
| The first start requires the feature | A new cluster could never serve a library of 0.5 |
| The first start records that 0.6 created the cluster, and then the first pool requires the feature | Chosen. Before that pool, no subscriber has data |

## Commands with many dependent records

After one `balance run`, a pool of 8+3 had 15,000 overrides, and commands that check or delete them all exceeded the work of a request.
Raising the limit would let one command stall the log for longer, and only move the failure. Now a command does what fits, and leaves
a `PoolCleanup` record with a cursor, from which the controller continues. A small pool is still changed atomically.

That needs readers that tolerate an obsolete override. Version 2 replaces each daemon that breaks the rule. Version 1 must stay exact,
so it follows such an override for the seconds until its deletion; every subscriber does so alike. A deleted pool's grants remain
just as long, and name an id that no daemon serves.

Deleting the overrides of a removed daemon moved their other copies too. In version 2 the removal leaves a gap, which placement fills
as it did while the daemon was out.
