# A malformed deny list made the Python client keep a retired CA

Found by a model testing the clients.

**Symptom.** A running `Client` ignored a new `ca.pem` while `denied_keys.txt` had a typo.

**Cause.** One function reloaded both files, and raised at the first.

**Fix.** Each file is reloaded on its own.

**Test.** `test_malformed_deny_list_does_not_keep_a_retired_ca` in `tests/integration/test_python_trust.py`.
