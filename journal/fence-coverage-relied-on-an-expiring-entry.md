# A fence's coverage relied on a blocklist entry that expires

**Found by** a model checking the fix of S20, with the example store.

**Symptom.** An assigned instance without a location had a blocklist entry with a TTL. `host fence --wait` exited with 0, and the instance wrote from
that host once the entry had expired.

**Cause.** The coverage skipped every blocklisted instance, although only `unfence` may end the fence of a host.

**Fix.** It skips only those whose entry has no expiry.

**Cost.** `--wait` exits with 10 until such an instance is located, dropped from the assignment, or blocklisted without a TTL.

**Test.** `test_wait_does_not_rely_on_a_blocklist_entry_that_expires`.
