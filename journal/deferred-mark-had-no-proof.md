# A mark that was deferred to an agent had no proof (the rest of A2)

**Found by** a model that tested the fix of A2.

**Symptom.** A client attached to its agent at an epoch that a rollback then lost. It was killed, and the agent lost its cache. The
client's mark had that epoch, and exposed nothing.

**Cause.** The deferral raised the mark's epoch, and kept the previous proof.

**Fix.** It stores the proof of the first map that the application gets. Later epochs are in the agent's mark only, as before.

The same change of the mark had a second bug, found in the code. The copy in shared memory had grown by 56 bytes, so a copy of
release 0.6 was too short to be read if its cache directory had under seven characters, such as `/cache`. After a crash and an upgrade,
that client then had no map until a quorum confirmed one.

**Cost.** None.

**Test.** `test_high_water_mark_that_is_deferred_to_an_agent_exposes_a_rollback` and `CopyOfThePreviousReleaseWithAShortPathIsExact`.
