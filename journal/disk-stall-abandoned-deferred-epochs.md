# A stall of its own disk made a member discard its older epochs

Found by a model testing catch-up.

**Symptom.** After a stall of 320 s during `history_incomplete`, a member answered 410 for an epoch that it had and that its
four peers served.

**Cause.** A gap that no peer fills for 5 minutes counts as trimmed, with all rows before it. A member with a backlog on its
disk sends no request, and that time counted too.

**Fix.** The timeout restarts while the backlog suppresses requests. It costs nothing.

**Test.** `DeferredEpochs.SurviveAStallOfTheOwnDisk` in `tests/simulation/scenarios`.
