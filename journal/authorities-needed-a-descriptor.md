# A process at its descriptor limit kept its previous authorities

Status: current. Found by a model reading the code for [the deny list](deny-list-needed-a-descriptor.md), and confirmed
by a unit test.

**Symptom.** Without a free descriptor, `TlsContext` returned a context with the previous `ca.pem`. A connection whose
socket took the last descriptor would thus trust a retired CA.

**Cause.** `EMFILE` was treated as a malformed file, and OpenSSL opened the file a second time.

**Fix.** `ca.pem` is read as the deny list is, on a thread with its own descriptor table after `EMFILE`, and OpenSSL
parses it from memory. The cost is one more short-lived thread per second at the limit, and one for each reload. If that
thread cannot start either, the file counts as unreadable, and the previous authorities stay until a later check. A
node's own certificate is reloaded only once a descriptor is free.

**Test.** `TlsContext.ReloadsTheAuthoritiesWithoutAFreeDescriptor`.
