# The checkpoint of an import blocked it

**Found by.** A model testing the checkpoints before their release.

**Symptom.** On a full map, an import that only changed or removed records got `limit_exceeded`. A file with a batch that had
its own `if_checkpoint` was resubmitted without end.

**Cause.** The budget counted the checkpoint's records. The tool took each `if_checkpoint` rejection for that of its own.

**Fix.** Checkpoints and the owners of lifted fences may use half of the priority reserve. The tool refuses such a file.

**Cost.** Up to 40,000 records of that reserve. Below a budget of about 1,300,000 records, enough imports on a full map use up
that half, and are then rejected.

**Test.** `tests/integration/test_import_resumption.py`: `test_checkpoint_does_not_block_an_import_on_a_full_map` and
`test_batch_with_its_own_checkpoint_is_refused`.
