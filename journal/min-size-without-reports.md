# Without reports, commands went below min_size

Admitted by the documents, and reproduced by a model testing the storage guards.

**Symptom.** If no daemon had sent a status report, an unforced `daemon.mark_down` or `daemon.replace` of two of a PG's
three daemons applied.

**Cause.** Without reports, a stop was not checked, and an erasure needed only one readable copy.

**Fix.** Each PG on a withdrawn daemon must keep `min_size` daemons that are acting both before and after the request. They
travel as evidence, so concurrent commands cannot each count on the other's daemon. A stop of a PG that is already below
`min_size` passes, because it takes nothing from it.

Requiring `min_size` on the map with every down daemon restored was rejected: any two dead daemons in different racks
share a PG there, so their removal would need `force` forever. That map still has to leave a readable copy.

**Cost.** `daemon.mark_down` now makes the controller place every PG, also without reports. The map cannot show that a
replaced disk is still empty after its boot; only reports can.

**Test.** `test_min_size_is_kept_without_reports` in `test_guard_copies.py`.
