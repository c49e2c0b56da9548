# Cancellations and acknowledged revocations waited for a new `tokens.bin`

Found by a model testing the core with full disks.

**Symptom.** While the file system of `config.toml` was full on a majority, the cancellation of an applied `attribute.set` got 504. After a
restart of those members, so did the retry of a revocation that had been acknowledged before. Release 0.4 answers both.

**Cause.** The answer to a cancellation has no body, so `RevocationGate` took each for a revocation and asked for files that show its index.
It also asked again for an index that it knew a majority had recorded.

**Fix.** An index up to `majority_recorded_index` needs no request. Once the member has installed a cancelled command, it waits only for the
last change of a token, a revocation record or the members up to that command. A member that has not installed it within 100 ms asks as before.

**After a restart, a snapshot or an unrecorded change.** A member then assumes that a credential changed at its installed index, or knows
of a change that the majority cannot record, so later cancellations still got 504. It now also reads the cancelled command from its audit
trail, on the history thread, and answers at once if the command itself would not have waited. That costs one read for each such cancellation.

**Open.** If the trail has trimmed the command's body, or the member has not downloaded it yet, nothing shows that it is no revocation, and
the cancellation waits as before. Storing that fact with each result would change the format of the archive of trimmed results.

**Test.** `tests/integration/test_unwritable_token_files.py`. Two tests fail without the first fix and two without the second, and
`test_cancellation_of_a_trimmed_ordinary_command_gets_its_result` is the expected failure.

An independent model compared each answer, retry and cancellation of about 270 revocations with the members' files, during failing
writes, kills and restores and next to a member of 0.4, tried a snapshot and a member's removal, and found no early acknowledgement.
