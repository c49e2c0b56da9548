# A second restore dropped a fence that had been repeated after the first

**Found by.** A model testing the operator's tools. The same loss of `client.assign` and `client.set_keys` was found by reading.

**Symptom.** A restore brought back a fence that the lost history had lifted, and `blocklist add` then acknowledged it
again. A second restore, with a cache or a store of the lost history, dropped it without a warning.

**Cause.** A command that changes nothing leaves no version, and a restore compared only versions.

**Fix.** A restore reads the audit trail of the source and of each surviving store back to that store's first restore
(`repeated_restrictions.h`). A repeated fence stays unless a history that had the repetition has lifted it. A client whose
repeated assignment or keys differ from the other history's is revoked and named, as after any two concurrent changes.
Of an agent's keys, the newest wins.
Keeping every record of the newest history was rejected, because a restore could then not be repeated for a missed directory.

**Cost.** A restore of a cluster that was restored before reads those audit trails. With 48,000 commands in the source and in
one store, it took 3.1 s instead of 2.3 s, in one run on a busy machine.

**Without the command.** A cache and a trimmed audit trail do not show a repetition, which is
[another bug](restore-overrode-an-unaudited-repetition.md).

**Test.** `tests/integration/test_restore_repetitions.py`.
An independent model also repeated the fence of an address range, an agent's key and an assignment through the copy of a survivor, and
each counted.
