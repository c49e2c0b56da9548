# The repetition of an incomplete import restored credentials

**Found by.** A model testing the operator's tools.

**Symptom.** A resumed import exited with 11 for a revoked client. The same command then exited with 0, and the client was
back. A resumed import also created a removed daemon again, with its key.

**Cause.** The import deleted its id although it had not succeeded, so the next run was a new import. Missing daemons were
always created again.

**Fix.** The id stays until a run exits with 0. A missing daemon with a `public_key` is reported like any other credential.

**Cost.** After exit code 11, importing the same lines from that path again needs a new `--request-id`.

**Test.** `tests/integration/test_import_resumption.py`: `test_no_repetition_of_an_incomplete_import_restores_a_credential`.
