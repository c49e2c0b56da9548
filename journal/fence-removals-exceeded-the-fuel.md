# A batch of fence removals exceeded its fuel

**Found by.** A model testing commands and reads.

**Symptom.** About 770 `blocklist.remove` for one absent client got `limit_exceeded`. Release 0.4 applied them.

**Cause.** Each removal looked for a remaining fence, and that seek paid for every key that the batch had deleted.

**Fix.** The seek continues where the previous one ended. Releasing the owners at the end of the request was not chosen,
because a batch would then differ from its commands in sequence.

**Cost.** One seek for each removal of an instance's fence.

**Test.** `test_full_batch_lifts_the_fences_of_one_absent_client` in `tests/integration/test_token_scopes.py`.
