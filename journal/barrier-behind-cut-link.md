# One cut link between followers failed their barriers

Found by a model testing the clients.

**Symptom.** All members had quorum and every daemon held the epoch, but barriers on two followers timed out, and named the
other's daemons as pending.

**Cause.** A replica sent its roles' messages only over the direct link to the other member.

**Fix.** It sends them through the leader while that member is unreachable. This also covers the check of features, which had
[its own rule](silent-relay-counted-as-empty.md) and answered 503. That rule is gone, and its test now expects the exact refusal.

**Limit.** A leader of 0.4 drops such messages, and a follower of 0.4 sends none.

**Tests.** The two tests of "a member that only the leader reaches" in `tests/integration/test_silent_roles.py`.
