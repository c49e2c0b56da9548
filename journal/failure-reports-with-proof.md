# A failure report carries its proof

Status: current. It replaces the rules of `partitioned-daemons.md` and of the entries that patched them. `reports-without-a-proof.md` changes the rules for daemons that probe no witnesses.

## Problem

The controller heard only of failures. When the data network split, both sides reported each other, and it guessed which
was cut off from seven timers, eight ordered doubts and a graph of all PGs, built from status reports. Each fix added a
case. Five known issues remained: four ways to mark healthy daemons down, and hung daemons that stayed up for up to 20
minutes. The fact that decides all of them, whom a daemon still reaches, was never sent.

## Options

| Option | For | Against |
| --- | --- | --- |
| Witnesses: every daemon probes a small common set, and reports carry the result | The evidence arrives with the report, so three racks' reports still count at once. It also detects a daemon that nobody reports, tells the sides of a split apart, and gives rule 11 its majority | Nine more heartbeats in each round, and new calls in the storage system |
| As in SWIM: after a report, the controller asks k other daemons to probe the target | No load without failures | See below |
| More doubts | No new interface | The five issues are runs that look the same without new evidence |

The second option was compared on paper, and not built. The library has no data network, so it needs new calls too: a
callback that asks for a probe, and its answer. The controller then needs a table of open requests with timeouts, and a new
message through every relay and agent, which those of 0.5 would not forward. Each mark-down waits for one more round trip
and one probe timeout, where the brief's rack failure now waits for none. Above all, a helper's failed probe proves nothing
if the helper is on the reporter's side. With a third of the fleet cut off, 3 random helpers are all there for 1 target in
27, which is about 1,000 healthy daemons among 40,000. Helpers from a fixed majority of racks fix that, and are witnesses.

## What the first design got wrong

- **"A majority before and after one unanswered probe" is no proof.** An interruption of the reporter's own network that
  covers only that probe satisfies it. Two unanswered probes with a majority between them cannot share one interruption.
- **Reports alone do not reach every daemon of a minority.** One whose peers are all on its own side is never reported.
  Notices therefore carry the mask of the witnesses that answer, and a daemon without a majority goes down by its own mask.
  The mask also ranks the sides when none has a majority, and is empty when the application hangs.
- **A mask is evidence only if it is bracketed.** When the whole network fails or returns, daemons notice at different times
  and seem to form sides. The other side's mask must have been sent 1.5 s inside the period without a majority.
- **"Any daemon of a witness" is too weak for rule 11.** An acting set has a daemon in three racks. Cut off as a whole in a
  cluster of four or five racks, it finds a majority of the witnesses in itself, and serves after its barrier. The example
  store's tests have exactly that shape. The lease needs two of three *fixed* daemons of each witness instead.
- **Single changes do not protect a stale map.** Racks that are cut off and replaced one after the other add up to a majority
  of an old set. So an answer from a daemon that has seen two later changes does not count for the lease.
- **Replacing a witness is two changes.** {a, b, c} and {a, b, d} have the disjoint majorities {a, c} and {b, d}.

## What the simulation found

`tests/unit/liveness` runs the library's and the controller's code through 10,000 partitions, with notices up to 2 s late
and 5% lost.

| Failure | Cause | Change |
| --- | --- | --- |
| 3 of 2,000 went down after 10.1 to 10.9 s | Daemons that were cut off waited for the doubling intervals of a burst, and for their next mask | They use the plain 700 ms interval, and send a mask after each round of heartbeats |
| 2 of 2,000 kept half of each side | Daemons with disjoint peers formed two graphs of opposed reports, decided apart | Daemons of one host stay together |
| 6 of 10,000 did so still | One side's reports were 2 s late, and some lost, so it looked dead in one graph | While any opposed daemon has no recent report, the decision waits 4 s. Counting each host's earlier wins did not help these seeds |
| A hung majority stayed up, and the healthy rack went down | A hung daemon counted its own rack as answering | The mask is empty once heartbeats stop |
| Isolated daemons booted when a witness was replaced | The change voided their masks for a moment | A boot notice without a majority waits until its mask is judged |

## Results

600 reports against 200 of 4,000 daemons, in simulated time. The worst of 20 seeds, the same for both releases:

| | Epochs | First report to last batch | With reports up to 2.8 s late |
| --- | --- | --- | --- |
| Release 0.5 | 3 | 2.35 s | 4 epochs, 6.34 s |
| With proofs | 3 | 2.20 s | 4 epochs, 5.74 s |
| Without proofs | 1 | 3.01 s | 3 epochs, 5.11 s |

Without proofs, the controller asks the whole rack of a reported daemon for beacons, so that it falls silent together.
Among 40,000 daemons in 200 racks, no daemon answers more than 210 witness heartbeats in a round. With the panels of daemons
that serve by peering, that is three times as many.

Among 40,000 daemons, a report costs the controller 2 to 3 µs on arrival. One evaluation of 600 reports takes about 1 ms, of
20,000 about 30 ms, and of a million, as after the loss of a site, 0.6 s (CPU time on a busy machine). The first version
took 1.7 s, because it built a set of hosts for each rule and target. Evaluations are spaced by their estimated duration.
Keeping only a few proven reports for each target would remove most of the rest, but then a daemon's own opposing reports
could all be dropped, and it would look dead.

## Costs

- A dead daemon whose reporters send no proofs goes down after 3 s of silence, unless a majority of the racks reports it.
  In 0.5, three racks sufficed at once.
- If such a daemon hangs or is cut off but reaches the service, only a majority of the racks marks it down. In a cluster
  with more racks than a daemon has peers, it stays up, with `mark_down_blocked`.
- A failed site takes 2 s longer than a rack, because it looks like one of two sites that have lost each other.
- A failure of the whole data network for over 5 s leaves one witness's side up, or the 30% of the guard.
