# The restore runbook copied a link in place of the data

**Found by.** A model testing restores, as a lead.

**Cause.** If a member's `data` is a symbolic link, `tar` copies only the link, so the restore lacks that member's store.

**Fix.** The runbook passes `--dereference`.

**Test.** None has a linked directory.
