# A35: any daemon's or agent's key could stop all writes

**Found by** a model that reviewed the design of claims.

**Symptom.** One hello with an invented epoch stopped every member with `data_lost`.

**Cause.** Members could not verify a claim.

**Fix.** Once the feature `epoch_proofs` is required, a claim counts only with a valid [proof](epoch-proofs.md). Before that, programs of
earlier releases must still be able to expose a rollback, and the design shows why their claims cannot be told from invented ones.

**Cost.** The operator must require the feature, after upgrading every subscriber and relay.

**Test.** `test_invented_claims_stop_nothing_once_proofs_are_required`.
