# An enroller changed the rack of an existing agent

Found by a model testing the REST API.

**Symptom.** An enroller repeated `agent.add` with the listed public key and another rack, for a host without daemons. The rack
decides which relays may speak for the host.

**Cause.** So that an enrollment can be repeated, the scope check admitted any `agent.add` with the stored key.

**Fix.** It compares the rack too. This has no cost, and takes effect with the finalization.

**Test.** `AnEnrollerCannotChangeTheRackOfAnAgent` in `tests/unit/module/token_scope_test.cc`.
