# The timeout of a revocation named no member

**Found by.** A model reading the [wait for the recording](revocation-acknowledged-before-recording.md).

**Symptom.** With a bare majority upgraded and the others on release 0.4, one unwritable `tokens.bin` gave each revocation a 504 that
did not say which member to repair. The token was revoked, other commands were applied, and a retry succeeded after the repair.

**Cause.** Members of 0.4 confirm nothing, and do not count while a majority could. The 504 is kept: counting them would acknowledge
a revocation that only a minority has recorded, if their writes fail too.

**Fix.** The error lists the voters that have not confirmed, and the warnings to look for.

**Cost.** None.

**Test.** `test_unconfirmed_revocation_is_in_effect_and_names_the_members` in `tests/integration/test_previous_release_known_issues.py`.
