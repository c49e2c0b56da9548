# The search for a rack exceeded a request's fuel (S33, in part)

**Found by** a model that fixed `apply`.

**Symptom.** A batch of `rack.move` for racks that have only agents could be refused as a fault, instead of `limit_exceeded`, after which `apply` divides it.

**Cause.** The search of the agents never checked the work limits, and a move that changes nothing writes no record, which would have checked them.

**Fix.** The search ends at the limits.

**Test.** `test_batch_that_searches_too_many_agents_for_their_racks_is_rejected_without_a_fault`.
