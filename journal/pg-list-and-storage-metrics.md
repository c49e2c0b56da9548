# Listing PGs without delaying a fence

**Problem.** Health counted inactive PGs, and nothing listed them. Only the leader's controller has their states, on the
thread that also answers the peering checks of barriers and the guards of commands.

## Where a list is read

| Option | Result |
| --- | --- |
| Start an analysis for each query, as `/v1/usage` does | Not built. A status page would keep the thread busy, and a barrier waits for a whole analysis |
| Copy the analyzer after each analysis, and read the copy on another thread | Not built. Reads would not wait for an analysis. But the copy is about 90 MB at 1,310,720 PGs, each second, and barriers would wait for it |
| Read the analyzer's state in slices of 2 ms, one posted at a time | Chosen. Other tasks wait for one slice, however many readers there are. A read waits for a running analysis |

**First attempt.** A first page waited until an analysis had the request's epoch. With 4,000 daemons that cost up to 1.2 s
after a change. With 40,000, during boots and mark-outs, 5 of 12 reads ended at the timeout of 10 s (load 38): such a read
waits for two analyses, and each took 1.5 to 4.7 s. Two changes followed:

- A first page waits only 2 s for that, and then shows the older map, which `placement_epoch` names.
- An analysis placed a PG again, at 3.5 µs each, after any change of one of its daemons' records. A failure or a full flag
  moves nothing, so it now only refreshes the PG's up states.

They were measured only together, and with other changes of the analysis. A mass mark-out still places every PG.

## What blocks a PG

The first design derived it from the map: the PG's down daemons. That fails in the case that matters most, a daemon that is
down and out and has the only copy of a write, because it has left the placement. So the primary names such daemons.
`PgStatus` could not grow, since its size is in the ABI, and they are a second argument of `report_status`.

## Expiring tokens

A fixed warning period would keep health at `warning` wherever tokens last an hour and are renewed in time. Counting only
tokens in use needs state in each gateway, which a restart loses. The token's record now has its lifetime, and the warning
lasts a fifth of it on each side of the expiry.

## A crash loop that no peer reports

A daemon that restarts within its peers' heartbeat timeout is never marked down, so flap damping does not apply. Delaying
such a boot was rejected: the map would show a dead process as up for that time. Every member's controller counts those
boots from the map, and health names the daemon. Any other command of the controller that stays rejected is quoted, so a
new guard in the module needs no warning of its own.
