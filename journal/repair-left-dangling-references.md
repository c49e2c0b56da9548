# After `repair --delete`, no later release could restore or finalize the map

**Found by.** A model testing the operator's tools.

**Symptom.** After the deletion of a pool or a client, a restore by another release and `upgrade finalize` failed with `invalid_map`.
No command could name the remaining grants, overrides and attachments.

**Cause.** The rebuild after a repair derived only indexes and totals, and an activation checks every invariant.

**Fix.** Each migration step removes a record's references to missing pools, clients, namespaces and daemons. That covers the rebuild, and
the finalization or restore of a map that 0.6 has repaired: a preparation that meets such a record is abandoned. A separate pass would have
scanned all clients while commands wait.

**Cost.** One lookup for each grant and attachment. With 2,000 clients, an activation uses 1,102 units of fuel for each record with one grant
each, and 2,088 with 16 namespaces each, of 4,000. A host's or a rack's attributes are not removed with its last daemon.

**Test.** `tests/integration/poison/test_repair.py`: `test_next_release_restores_a_map_from_which_a_referenced_record_is_deleted`.
