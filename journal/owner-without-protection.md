# A client showed an owner, but was not protected

Found by a model testing the REST API.

**Symptom.** An operator granted a client with `owner` before that token existed, or the token was revoked and created again.
Another orchestrator then lifted the client's fence, replaced its keys and revoked it.

**Cause.** Protection needs the record `s/owner/NAME`, which only a grant that changed the owner wrote.

**Fix.** `token.create` writes it for an orchestrator, as does an operator's grant with an unchanged `owner`. A migration pass
writes it for the tokens of earlier releases. Searching the tokens by name at each check would need no record, but costs up to
1,000 reads for each command of a batch.

**Cost.** One record for each orchestrator token. It takes effect with the finalization.

**Tests.** `ATokenOwnsTheClientsThatNamedItBeforeItsCreation` and `AFinalizationStartsTheOwnershipThatAnEarlierReleaseOmitted` in
`tests/unit/module/token_scope_test.cc`.
