# A cluster that was started by mistake made a restore drop an acknowledged log tail

**Found by.** A model reviewing the changes to restores.

**Symptom.** Release 0.4 had bootstrapped the cluster, and an acknowledged fence was only in a survivor's unapplied log entries.
A replacement machine was started empty on 0.4. The restore reported that a later ballot had replaced those entries, and omitted them.

**Cause.** Release 0.4 writes no bootstrap id, so the search for [replaced entries](restore-applied-a-replaced-log-tail.md) took two
files of the second bootstrap as evidence: its store, if the first result was trimmed and its ballot was higher, and its
`tokens.bin`, if its first new token had an index within the tail.

**Fix.** A chosen log that ends before the tail is no evidence, since in one history its ballot cannot be the higher one. A
`tokens.bin` without a bootstrap id is evidence only if it shares a token, other than the bootstrap's, with the store's chosen state.

**Cost.** In a cluster that 0.4 or earlier bootstrapped and that has only its initial tokens, `tokens.bin` disproves no entry.

**Limits.** If the first result is trimmed, a second bootstrap of 0.4 whose log is longer than the survivor's is still evidence.
With the default `retained_results`, that takes millions of commands.

**Tests.** `test_higher_ballot_of_another_bootstrap_replaces_no_entry` and `test_token_file_of_another_bootstrap_replaces_no_entry`
in `tests/integration/test_restore_log_tails.py`.
