# The Go client did not follow a rotated CA's link (A37)

**Found by.** A model comparing the manual's pages.

**Symptom.** After `ca rotate`, a Go client with the previous `ca.pem` could not connect.

**Cause.** The CA has a path length of 0. RFC 5280 does not count a self-issued certificate, and `crypto/x509` does.

**Fix.** The client verifies each link against its roots, and then uses it as a root. Dropping the path length from new CAs would not have
helped the existing ones. Prometheus still needs the new `ca.pem` first.

**Cost.** One more verification for each link in a handshake.

**Test.** `test_client_with_the_first_ca_follows_two_rotations` in `tests/integration/cli/test_go_client.py`, and
`TestServerWithAnotherRootOrHostIsRefused` in `clients/go/trust_test.go`.
