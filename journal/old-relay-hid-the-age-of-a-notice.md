# A relay of 0.4 hid the age of a notice

**Found by** a model testing the [age limit of notices](delayed-notices-counted-as-current.md) with release 0.4 at each position.

**Symptom.** A status report waited 4 s in a paused agent or rack relay of 0.5. Behind a relay of 0.4, it counted as current.

**Cause.** That relay passes `origin_time_ns` on without converting it, so the next one dated the notice by its arrival.

**Fix.** An agent or a relay replaces the time of a notice that is over 3 s old by the value 1, which needs no conversion.
Dropping the notice instead would lose a withdrawal. Shorter delays on both sides of a relay of 0.4 are still not added up.

**Cost.** None.

**Test.** `test_report_that_waited_in_a_paused_agent_is_ignored[True]`.
