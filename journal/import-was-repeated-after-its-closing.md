# S15: the repetition that `import` asked for applied the file twice

**Found by** a model testing the operator's tools.

**Symptom.** The request that closes the checkpoint got no answer and committed later. The advised rerun reverted a later change.

**Cause.** The tool reported a failure when all commands were applied. A closed import of the same file must start a new one, so the rerun
cannot tell the two cases apart.

**Fix.** That run exits with 0, and warns with the import's id. A different hint alone would not stop a script that repeats after exit code 6.
The last read now precedes the closing, for the same reason.

**Cost.** If the closing is lost, the next import of the same file only closes the checkpoint, and reports its commands as resumed.
A process that is killed between the closing and its exit still needs `--request-id`.

**Test.** `test_import_succeeds_if_only_its_closing_has_an_unknown_outcome`.
