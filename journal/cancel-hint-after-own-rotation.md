# The printed `command cancel` failed after the rotation of its own token

**Found by** a model reading the code.

**Symptom.** After an interrupted `token rotate` of the token in use, the printed command got only `unauthorized`.

**Cause.** The rotation was applied, so only the new secret can read its result. No message said so.

**Fix.** `unauthorized` for a request id names the way to resolve it: the new secret in `--token-file`. The server must not
answer the previous secret, which may have leaked.

**Test.** `test_clustermapctl_failover.py`: `test_cancellation_after_the_rotation_of_its_own_token_names_the_remedy`.
