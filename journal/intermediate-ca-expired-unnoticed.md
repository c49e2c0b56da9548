# Nothing warned before an intermediate CA expired (R2)

**Found by.** A model reviewing the code.

**Symptom.** Health was `ok` one day before every new connection would fail.

**Cause.** Members and relays read the expiry of their own certificate and of `ca.pem`, but not of the chain between them.

**Fix.** The warning and the metric use the first expiry in the chain.

**Cost.** None.

**Test.** `test_intermediate_ca_that_expires_before_the_certificate_has_a_warning` in `tests/integration/security/test_endorsements.py`.
