# An abandoned history's removal of a member removed a current voter

**Found by.** A model reviewing the changes to restores.

**Symptom.** Member 3 was removed after a backup. A restore without the members' directories started a history with voters 1, 2
and 3. A later restore of that history, with every directory, omitted member 3 without a warning, and was refused on member 3.

**Cause.** `tokens.bin` [keeps the revocations of earlier histories](repeated-restore-lost-certificate-revocations.md), and a restore
took each `member-ID` among them as a removal. Unlike a relay's, that has no comparison of versions.

**Fix.** A restore takes no member's removal from `tokens.bin`. The stores and `revocations.bin` still show removals.

**Cost.** If a restore is repeated with a missed directory that has no store, after the first restored cluster has started, a member
whose removal only that directory showed stays a member.

**Test.** `test_removal_in_an_abandoned_history_removes_no_current_voter` in `tests/integration/test_restore_denied_keys.py`.
`test_repeated_restore_keeps_a_removal_that_only_a_token_file_shows` is the expected failure for the cost.
