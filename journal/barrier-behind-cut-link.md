# One cut link between followers failed their barriers

Found by a model testing the clients.

**Symptom.** All members had quorum and every daemon held the epoch, but barriers on two followers timed out, and named the
other's daemons as pending.

**Cause.** A replica sent its roles' messages only over the direct link to the other member.

**Fix.** It sends them through the leader while that member is unreachable. This also covers the check of features, whose
test now expects the exact refusal. [Its own rule](silent-relay-counted-as-empty.md), a 503, remains for a follower of 0.4.

**Limit.** A leader of 0.4 drops such messages, and a follower of 0.4 sends none, so such barriers still fail during an
upgrade. One at the leader succeeds. The barrier's test with a follower of 0.4 is expected to fail.

**Tests.** The tests of a "member that only the leader reaches" in `tests/integration/test_silent_roles.py`.
