# A restore did not copy its member's own store

**Found by.** A model reviewing [the copies of survivors](repeated-restore-forgot-a-directory.md).

**Symptom.** Only the restoring member's store showed a client's revocation. After that member had lost its data disk, a restore of
a newer backup with every member's directory made the client valid again.

**Cause.** A restore copied only what it had read in other directories, although the copies are meant to outlive the member's disks.

**Fix.** It also copies its member's own stores and `tokens.bin` to `survivors/`.

**Cost.** One more copy of the map for each such history, on each member, until it is deleted.

**Test.** `test_survivors_directory_has_the_withdrawals_of_the_restoring_member` in `tests/integration/test_restore_limits.py`.
