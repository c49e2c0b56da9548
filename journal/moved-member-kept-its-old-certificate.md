# A moved member that had booted kept its old certificate

**Found by.** A model testing the runbooks.

**Symptom.** A moved machine started its member at boot. It then applied the deny list with its old key, and refused the
certificate for its new address. If all had moved, there was no quorum until a restart.

**Cause.** `systemctl enable --now` does not restart a running unit. `replace-disk.md` likewise left the unit enabled while
the disk was absent.

**Fix.** `move-member.md` restarts the unit, and both runbooks disable it first.

**Cost.** None.

**Test.** `test_all_members_move_at_once` and `test_disks_are_replaced` in `tests/integration/test_runbooks.py`.
