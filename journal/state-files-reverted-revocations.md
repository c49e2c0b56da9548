# `apply` pruned without a confirmation, and reverted revocations

**Found by** a model testing the operator's tools.

**Symptom.** `--prune` deleted pins, flags and relays unasked. An old file granted a revoked client again, without its assignment, so a fenced
instance was admitted; it also lifted a relay's revocation. After `--remove-keys`, it advised the replacement of intact disks.

**Cause.** Only commands with a declared consequence were confirmed. An absent record counted as new, and the marker of a removed key as a key.

**Fix.** Every deletion of `--prune` is confirmed, and it keeps a client with an assignment or an attachment. For each credential that the
file adds, the tool searches the last 10,000 epochs. A removal there needs a confirmation, and the old key of a client that had an
assignment is refused. For earlier removals, `if_not_removed_after` makes the service reject the creation unless `--yes` is given.

**What remains.** With `--yes`, a revocation before those epochs is reverted, and an older `client set-keys` is even without it. The removal
marks are hashed into shared records, so they cannot justify a refusal, and a search of 2,500,000 epochs is too slow for each run.

**Cost.** In a cluster with many revocations, a file that adds a client may need `--yes`.

**Test.** In `test_desired_state.py`, from `test_every_deletion_of_prune_needs_a_confirmation` to `test_removed_daemon_key_counts_as_missing`.
