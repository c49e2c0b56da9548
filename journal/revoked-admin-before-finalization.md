# Before the finalization, a cluster operation followed its token's revocation

Found by a model testing the core, whose checker read the log of an unfinalized cluster.

**Symptom.** With the module of 0.4 active and one member stopped, `POST /v1/budget` was applied right after the `token.revoke` of its
token, in 11 and 8 of 20 races.

**Cause.** The stopped member may run 0.4, so the leader cannot ask for [the check in log order](revoked-admin-changed-cluster.md). Its own
check reads installed records, which lack a revocation that is in the log but has no result yet.

**Fix.** In that state the leader declines a cluster operation with a token while an unresolved command may contain a revocation. The
forwarding member repeats it, and the leader's check then sees the result. The script finds 0 of 20. A leader that runs 0.4 has no check.

**Cost.** In that state, an uninterrupted stream of revocations makes cluster operations with a token `unavailable`.

**Test.** `tests/integration/test_revocation_before_finalization.py`. Without the fix, the operation is applied.

An independent model reran the race on real members, and no operation followed any of 20 revocations.
