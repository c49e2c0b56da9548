# A reader could block every barrier of a member

Suspected by a model reading the gateway, and confirmed by a test.

**Symptom.** While a reader had 64 barriers waiting, every other barrier got 429, so an orchestrator could not confirm a fence.

**Cause.** Barriers, session lists, agent lists and feature checks shared 64 relay queries among all principals. The barriers'
queries to the controller shared their limit with guarded commands.

**Fix.** A principal may have 64 relay queries, all together 128, and each principal 2 in any case. Barriers have their own
limit of controller queries.

**Cost.** The relays may have to answer twice as many queries, and 2 more for each principal.

**Test.** `test_waiting_barriers_leave_slots_for_other_principals` in `tests/integration/test_principal_isolation.py`.
