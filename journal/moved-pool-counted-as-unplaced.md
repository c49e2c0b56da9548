# A pool that had left its daemons blocked no erasure

Found by a model testing the storage guards.

**Symptom.** A pool moved to a device class whose daemons had not booted. Its PGs counted as unplaced, so `safe-to-stop
--erase` called every copy safe, and an unforced `daemon.remove` lost 50 of 50 objects. Changing the class of its daemons
had the same effect.

**Cause.** The survey inferred that a pool has no data from the fact that no daemon of its *current* class has any.

**Fix.** Pools and daemons record their `former_classes`, up to 16. A pool is unused only if no daemon with data shares a
current or former class with it. A PG that a report names is checked in any case, which also covers the first seconds
under the earlier module. Without reports, an erasure of a daemon that the pool has left needs every PG readable elsewhere.

A flag that the controller sets at a pool's first report was not built: it needs reports, and is set late. A flag for any
change of class would let a corrected typing error in an empty pool block every erasure.

**Cost.** Two new fields, which earlier releases ignore. A change of class from before the finalization is not recorded.

**Tests.** `test_pool_that_has_left_its_daemons_blocks_their_erasure` and `test_corrected_class_of_a_new_pool_blocks_nothing`
in `test_guard_copies.py`.
