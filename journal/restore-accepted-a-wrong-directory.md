# A restore accepted a directory of no member

**Found by.** A model testing restores.

**Symptom.** `--member-dir` named the parent of the copied directories. The restore exited 0, and a revoked client
returned.

**Cause.** Every file of a member is optional, so a directory without any was valid.

**Fix.** The directory must have a member's file, and its `config.toml` must name this cluster. An empty directory is
refused too, because a failed copy or an unmounted disk leaves one. The runbook now copies `config.toml`, so a
replacement machine's directory is not empty.

A model testing the operator's tools then passed another cluster's files without a `config.toml`, which deleted the
backup's clients. They count as another bootstrap's, and of their `revocations.bin` only the denied keys are taken
(`test_files_of_another_cluster_remove_no_client_token_or_relay`).

**Cost.** A script that passes empty directories must omit them or copy `config.toml`.

**Test.** `tests/integration/test_restore_histories.py`: `test_directory_of_no_member_of_this_cluster_is_refused`.
