# Forced moves starved automatic mark-outs and mark-ins (T51)

**Found by** a model testing the capacity guard.

**Symptom.** Beside 140 forced reweights per second, a returning daemon was marked in after 19 s. Beside 300, a failed daemon was not marked out within 40 s,
and health had no warning.

**Cause.** The controller's commands have exclusive permits, which any other move makes stale. Unlike a gateway, it got no hold of placement for its next attempt,
which came a second later.

**Fix.** Its stale permit starts a hold too. It judges the group again at once, up to four times in a round, and repeats the request id, so that the result ends the hold.

**Cost.** If no attempt follows, as when the group no longer fits or was a step of the balancer, that hold lasts its 2 s.

**Test.** `StalePermitIsRenewedInTheSameRoundAFewTimes` and `BootLeavesTheMarkInToTheGuard...`. An integration test was dropped, because its load left gaps and it passed
without the fix. With the load of the symptom, the mark-out now came 2.9 s after the mark-down with `down_out_seconds` 2, and the mark-in 0.7 s after the boot.
