# Any blocked PG failed every barrier

**Found by** a model that read [the barrier's design](barrier.md), which accepted it as a cost.

**Symptom.** While any daemon that serves by peering was down, a PG that could not peer failed every barrier, even if that
daemon had never held it.

**Cause.** Only a report of peering showed that no former acting set of the PG still served.

**Fix.** The leader's controller collects each PG's acting sets since its last such report, from the placement history that
it has for the guards. A set cannot serve if it has no unconfirmed down daemon, or 3 s after one of its daemons has confirmed,
because its primary needs that daemon's lease.

A model testing this fix replaced one daemon of a cut-off set. Its successor's confirmation exempted the PG, while the replaced
process still granted leases, and a fenced instance wrote after the barrier. A confirmation now counts only if the daemon has
not booted since the PG's last report of peering. So a restart of that daemon also ends the exemption.

**What remains.** That knowledge is in the leader's memory. A PG that has not peered under the current leader, or since its
creation, fails the barrier as before. Closing that needs past intervals from the stored epochs, which may be trimmed.
A second attempt let the example's primary report its peering although an acting daemon does not answer. The test still
failed, because that primary also reaches no daemon of an earlier interval, so it was reverted. Exempting a pool with fewer
unconfirmed daemons than its `min_size` is unsafe, because the map does not show an earlier, lower `min_size`.

Trimming no longer blocks peering itself: the primary then [asks every daemon](store-old-copy-blocks-peering.md). Retaining
the epochs of a blocked PG without limit would let one PG fill the members' disks.

**Cost.** If daemons serve by peering, each survey makes one more pass over the reports, on its background thread.

**Tests.** `tests/object_store/test_store_blocked_pg.py`, whose case with a restart is expected to fail.
