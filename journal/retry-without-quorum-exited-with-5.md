# A retry without quorum exited with 5 instead of 6

**Found by** a model testing the operator's tools.

**Symptom.** With `--request-id`, commands that read before they write, such as `undo`, reported that nothing had changed.

**Cause.** Only the write itself knew that the caller had chosen the request id.

**Fix.** `clustermapctl` turns every `unavailable` of a writing operation with `--request-id` into an unknown outcome.

**Test.** `test_clustermapctl_failover.py`: `test_retry_that_fails_in_a_read_has_an_unknown_outcome`.
