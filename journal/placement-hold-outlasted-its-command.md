# A hold of placement always lasted its full 2 s (T50)

**Found by** a model testing the capacity guard.

**Symptom.** Beside forced reweights, one unforced change took 40 ms, and then every other change of placement waited for 2 s, forced ones and
requests for acting sets included.

**Cause.** The leader ends a hold when each request that it serves has a result. It took the request id from the result, but a result with
`stale_evidence` has none, so the final result never matched. Release 0.6 has the same mistake, but only the guard of copies started holds there.
The unit test and the simulation both gave their stale results an id.

**Fix.** The leader passes the key of the open request.

**Cost.** None.

**Test.** `test_hold_of_placement_ends_with_the_result_of_its_command`.
