# The check of features passed behind a cut link under a leader of 0.4

**Found by** a model reading the check, and reproduced by another.

**Symptom.** 10 s after the link between two followers was cut, an unforced `feature.require` on one of them was applied,
although a client without the feature was connected to the other.

**Cause.** The check [waits for an unreachable member](silent-relay-counted-as-empty.md) only if the leader's relay lists it as
reachable. A relay of 0.4 sends no such list, so the member counted as failed.

**Fix.** Without that list, a leader of another release may reach any member. The check then needs that member's answer
[through a third one](barrier-behind-cut-link.md), and is otherwise `unavailable`.

**Cost.** While a member is down and the leader runs 0.4, an upgraded follower answers 503 to an unforced command that first
requires a feature. The message names the remedy, which is to send it to the leader.

**Test.** `test_feature_check_waits_for_a_member_that_only_an_old_leader_reaches` in `tests/integration/test_silent_roles.py`,
which has the cost as an expected failure.

An independent model showed that the check still passes if the answering member runs 0.4, which has an expected failure too.
