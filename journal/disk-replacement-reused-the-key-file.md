# The replacement of a daemon's disk could register the old key

**Found by** a model reading the runbooks.

**Symptom.** After `add-capacity.md`, `key generate` in `replace-disk.md` failed on the existing file. If both lines were
pasted, `daemon replace` then registered the old key, so the old disk could boot again.

**Cause.** Both runbooks used `daemon-ID.pem`.

**Fix.** The new file's name has the time, and `daemon replace` runs only if it was generated. The command still accepts
the current key: its caller names the key that may boot, and a repetition after a restore or under a new request id must work.

**Test.** `test_disks_are_replaced` in `tests/integration/test_runbooks.py`.

An independent model checked that the changed test still compares the daemon's key with the new file only.
