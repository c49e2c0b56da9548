# S1: a power loss after a runbook destroyed the copied files

**Found by** models testing moves and replacements with power losses.

**Symptom.** Nine seconds after `move-member.md` or `member adopt`, every table file had size 0 and the cluster had epoch 0.
After `replace-member.md`, all five `config.toml` were empty.

**Cause.** Seven runbooks extracted with tar, and nothing synced the files before the member voted.

**Fix.** `clustermapd install`, and syncs at each start, in `member adopt` and on each change of the configuration; see
[the design](files-name-their-owner.md). `member adopt` also verifies the table files. The new test then found that the deletion of
a removed member's key was not durable either.

**Cost.** One `fsync` for each file at a start, concurrently.

**Test.** `test_runbook_power_loss.py` cuts the power after each step of eight runbooks and of an adoption.
