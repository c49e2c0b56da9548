# Activations that write

Status: current. Commit: b182bea.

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

Most of that pass now [precedes the switch](finalization-delay.md#the-preparation).

## Rollback

The previous procedure was to put the old binaries back and finalize. Those cannot run a `host_v2` module. Against real
binaries of the previous release, that order rejected 22 of 52 commands until the finalization, though it lost none. So the
rollback comes first, and the replaced module's code stays in the replicated state for it. In that order, upgrade, rollback
and a second upgrade under load failed none of 1,041 commands. New indexes live under their own prefix, because the old check
counts the keys under the old one, and that keeps the other order recoverable.

The shared object of a `host_v2` module has a new symbol name. With the old name, an old binary would have loaded the kept
file and run it at the old prices, without a budget.

## The rules, as of release 0.3

| Answer to the finalization | Cause | Remedy |
| --- | --- | --- |
| `refused`, `upgrade_blocked` | A member offers another module. Offline members count | Upgrade and start that member, or remove it |
| `refused`, `upgrade_blocked`, naming relays | They run an earlier release, and would not enforce the new module's restrictions | Upgrade or stop them |
| `rejected`, a fault in the stage `check_map` | The new module failed on the record that the message names. The old module stays active, on an unchanged map | `GET /v1/faults` has the cause. Correct the record, or put the old binaries back |
| `refused`, `upgrade_blocked` or `overloaded`, after that | The map has not changed since, or less than ten times the duration of the failed attempt has passed | The same, and wait for `Retry-After` |
| `rejected`, `timeout` | It took over 60 s, or over 5 s after a change of leader | Repeat it |
| `refused`, `migrating` | Another finalization is in progress | Wait for it |

The result switches the module. If the writes exceed 2 MiB, the leader commits the remaining steps as `upgrade.migrate`
commands, and continues after a restart. Until the last, health shows `migrating`, and queries and new commands get that
retryable error.

A member keeps the native builds of the active module, its own and the two newest others. They are versioned by symbol
name (`src/sandbox/native_interface.h`), and one with an unknown version is interpreted. The module's hash depends on its
sources and on the versions of the compiler, wabt and the header-only libraries, but not on the build directory or type.
