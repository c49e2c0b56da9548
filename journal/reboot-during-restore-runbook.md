# A reboot during the restore runbook started a member with its old store

**Found by.** A model reading the runbook.

**Symptom.** A member that rebooted between steps 2 and 3 ran with its old store. Step 3 skips a running member, so it stayed in
the abandoned history.

**Cause.** Step 2 stopped the unit, but left it enabled.

**Fix.** Step 2 disables it, and step 3 enables it as before.

**Cost.** An operator who abandons the restore must enable the units again.

**Test.** `test_backup_from_before_a_member_replacement_is_restored` in `tests/integration/test_runbooks.py`.
