# A revocation was rejected on a full map

**Found by.** A model testing commands and reads.

**Symptom.** After fences had used up the priority reserve, `client.revoke` and `relay.remove` got `limit_exceeded`.
Release 0.4 admitted the former.

**Cause.** A new removal mark made these commands grow the map. A relay's revocation can also be larger than its record,
which a model found by reading and then reproduced with a full byte reserve.

**Fix.** The budget admits the writes of the 64 removal marks. With a mark, it also admits the bytes by which a revocation
exceeds the deleted relay. The module of release 0.4 writes no mark, so this starts with the finalization.

**Cost.** The map may exceed its limit by 64 small records, and by at most 64 bytes for each removal of a relay.

**Test.** `tests/integration/test_full_map_removals.py`.
