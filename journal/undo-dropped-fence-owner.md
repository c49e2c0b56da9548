# `undo` dropped the owner of a fence

**Found by.** A model testing the operator's tools.

**Symptom.** An operator lifted the last fence of a revoked client, and undid that. Any orchestrator could then lift it.

**Cause.** The owner's record ends with the last fence, and an operator's fence got no owner.

**Fix.** The module keeps the last 10,000 such owners, and an operator's first fence of an absent client takes that
client's. A field of `blocklist.add` was rejected, because no read shows the owner to the tool.

**Cost.** Up to 20,000 system records.

**Test.** `tests/integration/test_undo_exactness.py`: `test_restored_fence_of_an_absent_client_keeps_its_owner`.
