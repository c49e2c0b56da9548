# With the token in a pipe, `--wait` failed after applying a fence

**Found by.** A model testing the clients.

**Symptom.** `blocklist add --wait` applied the fence and exited with 2, without a barrier. `member wait` always exited with
2.

**Cause.** The client for each single member read the token and the configuration again.

**Fix.** An invocation reads both once. `Client` also takes a loaded configuration.

**Cost.** A running command does not see a later change of either file.

**Test.** `test_clustermapctl_failover.py`: `test_pipe_is_read_once_for_all_members`.
