# The list of tokens faulted on valid tokens (part of S33)

**Found by.** A model testing the core.

**Symptom.** With 490 tokens for 256 large pools each, `GET /v1/tokens` failed with `memory_exhausted`.

**Cause.** An item reads each of its pools for the name, and `list_selected_records` kept all those values until the end of the query.

**Fix.** It frees them after each item, as a scan does.

**Test.** `test_list_of_tokens_with_many_large_pools_does_not_fault` in `tests/integration/poison/test_limits.py`.
