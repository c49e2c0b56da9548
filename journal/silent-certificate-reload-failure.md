# A failed certificate reload was only logged

**Found by** a model testing the operator's tools.

**Symptom.** With a truncated `identity.pem`, health stayed `ok` and the next start failed. `ca.pem` was not reloaded either,
so a retired CA stayed trusted.

**Cause.** Health saw only the loaded context, and both files were loaded together or not at all.

**Fix.** Health shows `certificate_reload_failed` for a member, and for a relay through a flag in its fleet status. While the identity does not load, a changed `ca.pem`
is combined with the certificate in memory.

**Cost.** None.

**Tests.** `test_certificate_reload.py` and `test_relay_certificate_reload.py`.
