# A cut-off member denied an acknowledged epoch

**Found by.** A model testing commands and reads.

**Symptom.** With one of three members cut off, 9 of 20 `epoch show N` runs said that an acknowledged epoch did not
exist, without a warning.

**Cause.** The 404 of an epoch, a fault or a plan, and the 410 of an epoch, lacked `stale`, so the client asked no other
member.

**Fix.** They have `stale`, and so has a fault.

**Cost.** None.

**Test.** `tests/integration/test_stale_reads.py`.
