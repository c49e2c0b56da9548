# A member reloaded a certificate that its own CA file rejects

**Found by** a model testing the operator's tools.

**Symptom.** After a renewal from a copy of `cluster/` with a retired CA, no client could connect. Health was `ok`, because
the peers' connections stayed open.

**Cause.** A reload checked the key and the name, but not the chain.

**Fix.** A reload verifies the certificate, with its link certificates and dates, against `ca.pem`. On a failure the node
keeps the previous one and shows `certificate_reload_failed`. A start does not verify it, since a wrong clock must not
prevent one, and the peers then report the member.

**Cost.** A node with a very wrong clock defers a renewal.

**Test.** `test_certificate_reload.py`: `test_member_keeps_its_certificate_if_its_ca_did_not_issue_the_new_one`.
