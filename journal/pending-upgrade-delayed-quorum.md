# Before the finalization, a restarted majority waited for the whole history

Found by a model testing catch-up.

**Symptom.** All members ran 0.5 on the module of 0.4. A majority with one lagging member applied its first command 57 s after
its restart, at 100 Mbit/s and with a map of under 1 MB.

**Cause.** No sender [deferred history](history-download-delayed-quorum.md) before the finalization, because release 0.4
refuses a store with gaps.

**Fix.** A sender without quorum now does.

**Cost.** That member can return to 0.4 only after `history_incomplete` has ended, as the steps of a rollback already say.

**Test.** `test_restarted_majority_writes_before_its_lagging_member_has_the_history` with a pending upgrade.
