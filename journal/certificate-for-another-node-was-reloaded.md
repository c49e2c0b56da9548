# A node reloaded a certificate for another host or relay

**Found by** a model reading the code, and shown by one testing the health fixes.

**Symptom.** After a renewal from a `nodes.toml` with an old address, new connections failed without a warning. A relay also
loaded another relay's certificate.

**Cause.** A reload checked no host, and only a member's name.

**Fix.** The new certificate needs the previous one's name, and one of its hosts or the configured host.

**Cost.** A node whose host changes needs a restart. So does a relay with a wildcard `listen` that started with a wrong host.

**Tests.** The last two of `test_certificate_reload.py`.
