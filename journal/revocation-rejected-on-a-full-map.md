# A revocation was rejected on a full map

**Found by.** A model testing commands and reads.

**Symptom.** After fences had used up the priority reserve, `client.revoke` and `relay.remove` got `limit_exceeded`.
Release 0.4 admitted the former.

**Cause.** A new removal mark made these commands grow the map.

**Fix.** The budget admits the writes of the 64 removal marks.

**Cost.** The map may exceed its limit by 64 small records.

**Test.** `tests/integration/test_full_map_removals.py`.
