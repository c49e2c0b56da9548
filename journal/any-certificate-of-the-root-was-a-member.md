# Any certificate of an external root was a member (A24)

**Found by.** The manual admitted the case of `member-ID`. A model reading the code found that a web server's certificate signed agent credentials.

**Symptom.** A process with another key voted and created an admin token. An unlisted agent served a map to a fenced instance. The library
believes an attached agent, so that agent could also have called an invented map fresh; the same fix ends that.

**Cause.** A valid chain and a name counted as proof, and the credential's check refused only the names of relays.

**Fix.** The cluster directory has an endorser, which signs each node's name and key. The endorsement is a certificate after the node's chain,
which earlier releases and REST clients ignore. A credential's issuer must be an endorsed member, and it must expire within 14 days.

| Option, by reasoning | Why not |
| --- | --- |
| Trust only the issuing intermediate | Whoever else uses that intermediate is still a member |
| The cluster id in the certificate's name | It is no secret, and the CA does not check it |
| The members' keys in the map | A member with an empty disk, and a new subscriber, have no map. Each renewal would need quorum |
| Accept unendorsed peers while `ca.pem` has no endorser | Upgraded clusters would stay unsafe without noticing |

**Cost.** With an external CA, a handshake has one more certificate and one more signature to verify; not measured. A cluster of 0.6 must
install its certificates again before the upgrade. Libraries of 0.6 and earlier accept a forged credential until they are upgraded.

**Test.** `tests/integration/security/test_endorsements.py`, which also upgrades such a cluster from 0.6.
