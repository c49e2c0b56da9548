# Acting sets, alive confirmations and splits

Status: current. Commit: cf2e2cd.

## Problem

A replicated store on the public library blocked 9 of 32 PGs when one healthy daemon was marked out, stayed blocked on an
interval that never served, and saw a split move 8,180 of 8,192 new PGs at once. The remedies are known from Ceph
(`pg_temp`, `up_thru`, `pgp_num`). The difficulty is their size here: one rack holds 19,700 PGs and has 3,800 peers, and
each of 2,200 agents applies every change while fences must still arrive within 250 ms.

## Records

These are calculations from an agent's cost per record, about 3 to 11 us; only the chosen forms were built.

| Form | Records per wave | Bytes | All agents |
| --- | --: | --: | --: |
| One record for each PG, like an override | 19,700 | 1.7 MB | 130 core-seconds or more |
| **One for 256 PGs** | 512 | 0.4 MB | About 5 |
| The alive epoch in the daemon's record | 3,800, for each of several epochs | 1 MB each | 25 or more each |
| **One for 64 daemons** | 63 | 35 KB each | About 0.5 each |

A daemon record would also change its `version`, which fails operators' `if_version`, and would update the topology index.
Grouping only pays if a wave rewrites each group about once, so a batch takes consecutive PGs, not the oldest requests.
The price is that a single request sends its whole group, up to 1 KB in a rack's backfill.

The commands carry their lists as text: JSON arrays are limited to 1,000 elements and a depth of 4.

## Late requests

A comparison with the stored set is not enough: after set and clear, the PG has its old value, and a delayed set would
apply again. Options:

- An epoch for each set, and one for the group's last removal. Removals in the same group then refuse unrelated requests,
  for as long as backfills keep ending.
- The controller remembers each PG's last change. That is lost at a restart, and does not stop a deposed leader's command.
- **A count of changes for each PG, kept after the removal.** The library, the controller and the module all compare it.
  One byte each is 128 KiB for the reference map. A false match needs exactly 256 changes of one PG, while its sender stays
  up with the same mapping.

The count alone drops too much, which we found by enumerating the orders and not by a failure:

- A daemon asks for X and then for Y. If X arrives first, Y would count as overtaken. The library remembers the requests that
  it has replaced, and sends Y again on top of X. If Y changes nothing, it is still sent, to cancel X.
- The controller removes a set that equals the placement, which no daemon can see. A concurrent request would vanish, and
  its daemon has no new interval in which to decide again. The library repeats a request over one change that left the
  mapping alone.

Only the controller checks that the sender belongs to the PG, because a placement in the sandbox needs a scan of 4,000
daemons while the log waits.

## Budget

The controller's commands may use both reserves of the budget, so acting sets could have filled the one for fences. They
use the principal `@peering`, which has none. Removals are separate commands, since a rejection covers a whole command.

## Splits

`placement_pg_count` is 0 in existing pools, so their placement is unchanged. A new PG follows its nearest placed ancestor.
In a split by more than two it can therefore move twice; keeping it on the original daemons would need the list of all
earlier counts once splits overlap. Overrides are inherited by lookup, and acting sets by a copy, because a child's set is
cleared independently.

The first version refused a split while a daemon of release 0.1 was up. That broke the upgrade tests' command cycle, as it
would an operator's script, so such a cluster now splits at once.

A merge needs both PGs on the same daemons, quiescent, and a handshake for each pair. It is refused instead.

## Batches

The liveness batches are 550 ms apart and hold 1,000 commands. A drain needs two round trips within 250 ms, and a rack
needs 19,700 PGs in under 10 epochs, so the delay grows with the pending and recent requests, from 5 to 250 ms.

`bench/run peering --rounds 1 --duration 32` on an idle machine, with 2,200 agents and 64,000 subscribers, one run for each
limit, in this order. Each cell is epochs / ms until every cache has the wave / the slowest fence in ms.

| PGs in a batch | Steal | Failure | Mark-out | Its backfills end | Mark-in | Its backfills end |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 0.09 | 7 / 504 / 127 | 14 / 3,775 / 2,143 | 6 / 2,256 / 539 | 9 / 3,190 / 1,303 | 8 / 2,438 / 401 |
| 10,000 | 0.16 | 7 / 585 / 130 | 5 / 1,848 / 463 | 4 / 1,464 / 176 | 7 / 2,100 / 443 | 6 / 2,396 / 137 |
| 3,400 | 0.30 | 7 / 590 / 126 | 9 / 2,561 / 170 | 7 / 2,020 / 198 | 10 / 2,748 / 238 | 8 / 2,447 / 163 |

The first run is worse than both of its neighbours in size, and its median propagation was 81 ms against 50 and 56. It was
the machine's first, so we suspect memory that the VM had never touched; that was not verified.

We had expected the number of PGs to decide the fences' delay. The bytes do: 10,000 removals, which leave 90 KB of groups,
cost no more than 3,400 sets, which write 80 KB. On this one machine all agents pay for an epoch at the same moment. The
limit is therefore 96 KiB of written groups, or 10,000 PGs. That combination lies between the measured rows, and
`git show 2aa27bf0:docs/performance.md` has its figures.

One or two epochs of a wave come from the few PGs that the workload moves during it, whose daemons ask again.

On the busy machine, fences took up to 1 s during a wave with only 220 agents. We suspected the relays' limit on backlogs,
then TCP windows, then the agents' cache writer. `/proc/PID/schedstat` showed the simulator's own subscriber processes
waiting for a CPU for 1.1 to 1.7 s of 1.8 s.

Not built: ids of two bytes and alive epochs relative to a base would together save about a third of a wave's bytes.

## Lookups

A lookup now also searches for its PG's group. Building each key with one allocation instead of two offsets that.
`client-benchmark` on the busy machine, the least of 14 alternating runs: `locate_object` took 1.05 us before, takes 0.93 us
now, and 1.06 us while one PG in seven has an acting set. The medians are 1.42, 1.08 and 1.24 us. `get_map()` is unchanged,
because the new records need no index.

## Constants

A batch waits for 5 ms, plus 0.25 ms for each pending or recent request, up to 250 ms, so a drained daemon's PGs are blocked
only briefly and a failed rack makes few epochs. It has up to 10,000 PGs and writes about 96 KiB at most. The controller checks
16,000 stored sets or erasure shards a second for removal; readers ignore a set without an up daemon at once. One record holds the
sets of 256 PGs: about 15 bytes for each set of three, and one byte for each PG, which remains. Sets get no reserve of the budget,
so they cannot displace a fence. An alive confirmation is not part of the daemon's record, so it changes neither its `version` nor
`changed_daemon_ids`. Neither `daemon.replace` nor a boot changes `lost_epoch`. In a split by more than a factor of two, a PG first
moves with its parent and later by itself.
