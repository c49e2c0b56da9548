# Dry runs wrote version 0

Found by a model testing the REST API.

**Symptom.** A command that changes nothing previewed a change. A batch with `if_version` previewed 200 and got 409. A valid
guarded batch stayed `unknown` at every retry, because its dry run failed before it listed the preconditions.

**Cause.** A dry run had the command index 0. FlatBuffers omits a field with its default, so the record had another layout and
compared as changed, and its version meant "absent" to `if_version`.

**Fix.** The host gives every dry run the index 2^53 - 1, which no record has, also under the modules of earlier releases and
in a replay. A preview still shows version 0. The gateway does not know the next index: its status lags behind its records,
and an index that a record already has would be wrong again.

**Cost.** None.

**Tests.** `tests/integration/test_dry_runs.py`.
