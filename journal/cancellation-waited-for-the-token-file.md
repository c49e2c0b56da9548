# Cancellations and acknowledged revocations waited for a new `tokens.bin`

Found by a model testing the core with full disks.

**Symptom.** While the file system of `config.toml` was full on a majority, the cancellation of an applied `attribute.set` got 504. After a
restart of those members, so did the retry of a revocation that had been acknowledged before. Release 0.4 answers both.

**Cause.** The answer to a cancellation has no body, so `RevocationGate` took each for a revocation and asked for files that show its index.
It also asked again for an index that it knew a majority had recorded.

**Fix.** An index up to `majority_recorded_index` needs no request. Once the member has installed a cancelled command, it waits only for the
last change of a token, a revocation record or the members up to that command. A member that has not installed it within 100 ms asks as before.

**Open.** After a restart or a snapshot, a member does not know the index of that change, and assumes its installed index. A change that the
majority cannot record delays later cancellations too. Reading the command's body would narrow both, but the trail may have trimmed it, and
that was not tried.

**Test.** `tests/integration/test_unwritable_token_files.py`: two tests fail without the fix, and the third is the expected failure.

An independent model compared each answer, retry and cancellation of about 270 revocations with the members' files, during failing
writes, kills and restores and next to a member of 0.4, tried a snapshot and a member's removal, and found no early acknowledgement.
