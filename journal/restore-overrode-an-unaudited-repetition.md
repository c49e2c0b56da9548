# A restore overrode a repetition that no audit trail showed

**Found by.** A model fixing [the loss of a repeated fence](second-restore-dropped-a-repeated-fence.md). The case of an earlier
history was found by reading.

**Symptom.** A restore missed the lost history's change of an assignment, a key or a fence, and the restored cluster acknowledged
the previous value again. The next restore read the lost history's change, and applied it without a warning, if it had only a
cache or a trimmed audit trail of the restored cluster, or if another restore lay between the two.

**Cause.** A command that changes nothing shows only in the audit trail. A restore read that trail only back to the last restore,
and took a missing trail for one without repetitions.

**Fix.** A restore reads the trail of every restored history of a store. Where it has no trail of a restored history, it assumes
that any restriction with which that history started may have been repeated. The fence stays. A client or an agent whose value
would otherwise come from an earlier history's change is withdrawn and named. A change that a restore of that history had read,
or that a later history made, still applies.

Making the repetition write a version was rejected: a command that changes nothing must make no version or epoch. A cache is then
the same with and without the command, so no restore can keep the client in one case and withdraw it in the other.

**Cost.** In that situation, the operator must grant the named clients and add the named agents again, and lift the named fences
again, even if nothing was repeated. A restore reads the trail of all restored histories; that time was not measured.

**Test.** `test_lost_history_overrides_no_repetition_that_the_last_audit_trail_lacks` in
`tests/integration/test_restore_repetitions.py`.
