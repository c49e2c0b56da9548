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

**A new leader** lacks that knowledge for a PG that was already blocked. It now reads the PG's acting sets from the stored
epochs, backward, and checks each page against the section digests. A down process holds its `up_from_epoch` and
`alive_through_epoch`, so it serves no interval that ended earlier. Neither does any set before the PG's `last_clean_epoch`.

**What remains.** If the epochs since the later of these bounds are trimmed, or precede a restore, the barrier still fails until
the PG peers or the daemon is marked lost. The cluster keeps more epochs for a PG that reports `last_clean_epoch`. The example
store reports none before it has peered.

A second attempt let the example's primary report its peering although an acting daemon does not answer. The test still
failed, because that primary also reaches no daemon of an earlier interval, so it was reverted. Exempting a pool with fewer
unconfirmed daemons than its `min_size` is unsafe, because the map does not show an earlier, lower `min_size`.

Trimming no longer blocks peering itself: the primary then [asks every daemon](store-old-copy-blocks-peering.md). Retaining
the epochs of a blocked PG without limit would let one PG fill the members' disks.

**Cost.** If daemons serve by peering, each survey makes one more pass over the reports, on its background thread. A barrier
with such a PG makes the leader read two pages for up to 250 epochs each, once, and fails until that ends. With 4,000
daemons, 8,000 epochs that each changed one took 7.7 s on a loaded machine.

**Tests.** `tests/object_store/test_store_blocked_pg.py` and `tests/unit/controller/unpeered_pgs_test.cc`, whose check
with trimmed epochs is expected to fail. So is `RequestsDoNotGrowWithTheHistory`: a long history outlasts the first barriers.
