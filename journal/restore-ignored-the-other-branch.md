# A restore ignored the other branch of a record that both had changed

**Found by.** A model testing the fixes of repeated restores.

**Symptom.** A restore missed a directory, and the restored cluster then rotated a token, assigned a client or reweighted a
daemon. A repetition with `--from-survivor` and that directory left the revoked token, the revoked client and the replaced
key valid. Likewise, a repetition with a cache of the first history undid the restored cluster's new key and assignment.
Neither printed a warning.

**Cause.** A survivor counted only if it had the restored record's current version. After a change in the restored branch,
the other branch looked like one that never had the record.

**Fix.** Each restore records the version of every credential with which it starts, and a digest of its access
(`start_states.h`). A survivor that lacks the current version is compared with the newest state that both had. Its
deletion wins. If only it changed the access, its state wins. If both did, a client is revoked and named, a daemon loses
its key, and a token or an agent keeps the newer state. Versions alone were rejected: a boot or a reweight in one branch
would clear a key that the other had replaced. Refusing every such directory was rejected, because each client that the
restored cluster creates would cause a refusal.

Release 0.4 recorded no such state. If its restore missed a store that differs in a changed credential, a repetition from
the restored history stops and asks for the original backup. For an archived store, which that restore has usually read,
it names the credentials.

**Cost.** A system record of about 100 bytes for each token, client, agent and daemon key that existed at a restore. It is
never deleted, and grows by about 60 bytes at each restore that finds another version. It counts toward the budget of the
map: 100,000 clients took 12 MB before a restore, and 21 MB in twice as many records after it.

**Test.** `tests/integration/test_restore_branches.py`:
`test_withdrawal_in_another_branch_applies_to_a_record_that_the_source_changed` and
`test_cache_of_the_first_history_does_not_revert_the_second`; `test_restore_limits.py`:
`test_store_that_a_restore_of_an_earlier_release_missed_is_ambiguous`.
