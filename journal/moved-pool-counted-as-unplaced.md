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

A model that did not write this fix changed the class of a pool, or of its daemons, 20 times with `force`. The first class was
dropped from the list, and an unforced `daemon.remove` of every copy applied again. A full list now matches every class
(`test_class_that_is_dropped_from_the_former_classes_still_blocks_an_erasure`, which fails without that).

**Cost.** A pool or a daemon with 16 former classes can make an empty pool block erasures.
Two new fields, which earlier releases ignore. A change of class from before the finalization is not recorded.

**Tests.** `test_pool_that_has_left_its_daemons_blocks_their_erasure` and `test_corrected_class_of_a_new_pool_blocks_nothing`
in `test_guard_copies.py`.

An independent model confirmed that cost: after 17 distinct classes of one daemon, an unplaced pool blocked every erasure. After 15,
or 40 changes between two classes, it blocked none.
