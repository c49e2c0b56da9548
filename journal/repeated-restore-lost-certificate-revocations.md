# A repeated restore lost the revocations of certificates

**Found by.** A model testing restores.

**Symptom.** After the backup, a key was denied and a relay was removed. All members lost `data/`, and a first restore missed
their directories. After its cluster had started, the restore was repeated with every directory. The key and the relay were valid
again, without a warning.

**Cause.** A member replaces `revocations.bin` with the current history's revocations at its first quorum.

**Fix.** `tokens.bin`, which already has a section for each history, now has that history's revocations too. A restore takes those
of each section whose index the source has not reached, so a member that missed the lifting of a denial revives nothing. A
revocation leaves the earlier sections once the current history has it, so that a later lifting holds.

`revocations.bin` is unchanged: it has no index, and release 0.4 refuses any other key in it.

A restore takes [no member's removal](abandoned-history-removed-a-voter.md) from `tokens.bin`.

**Cost.** `tokens.bin` grows by the revocations, and each of them rewrites it. Release 0.4 ignores the new records.

**Limits.** A member of 0.4 writes no revocations to `tokens.bin`. If it never had a quorum with a later release in the lost
history, the first restored cluster still replaces its only copy. A member that was down from before a restored history took over a
denial until after it lifted that denial keeps it, and a later restore with its directory denies the key again.
Each has an expected failure: `test_repeated_restore_keeps_a_denial_that_release_0_4_has_recorded` and
`test_restore_revives_no_denial_that_a_restored_history_has_lifted`.

**Tests.** `test_repeated_restore_keeps_the_revocations_of_a_missed_directory` and
`test_second_restore_revives_no_denial_whose_lifting_the_member_has_missed` in `tests/integration/test_restore_denied_keys.py`.
