# Activations that write

## Problem

An activation could only check. One stale index entry therefore blocked the release that fixed its cause, and no release
could add an index. A new index for 600,000 clients is 40 MB, too much for one result.

## Options

They were compared by argument; only the last was built.

| Option | Problem |
| --- | --- |
| Commit each step, and check at the end | A late failure leaves the old module on half-converted records, so every step needs an inverse, run by a module that has just failed |
| Migrate in the background while the old module applies commands | It does not maintain the new indexes behind the cursor. The host would have to track and replay every written key |
| Switch first, and build the indexes in the background | Queries and guards give wrong answers meanwhile |
| Run all steps on an overlay first; commit the first 2 MiB with the switch, and recompute the rest in later commands | Commands wait for the whole pass. Chosen: a failure writes nothing, and the later steps cannot fail, because nothing else runs between them |

The rebuild and the check together take 1.7 s on five times the reference map (busy machine), about what the check alone
took. Stale entries are found by counting first, so the usual rebuild decodes each record once. Counters and host summaries
are set to 0 and summed again. The old check recomputed each summary from its host, which was quadratic in a host's classes.

An unresolved activation would be the most expensive work at a restart, so a new leader gives it only the ordinary 5 s.

## Rollback

The previous procedure was to put the old binaries back and finalize. Those cannot run a `host_v2` module. Against real
binaries of the previous release, that order rejected 22 of 52 commands until the finalization, though it lost none. So the
rollback comes first, and the replaced module's code stays in the replicated state for it. In that order, upgrade, rollback
and a second upgrade under load failed none of 1,041 commands. New indexes live under their own prefix, because the old check
counts the keys under the old one, and that keeps the other order recoverable.

The shared object of a `host_v2` module has a new symbol name. With the old name, an old binary would have loaded the kept
file and run it at the old prices, without a budget.
