# One stale member suppressed `ClustermapRackDown`

**Found by** a model testing the operator's tools.

**Symptom.** While a follower's replica was paused, the failure of a whole rack raised no critical alert.

**Cause.** The rule compared the current members' count of down daemons with the stale member's count of up daemons.

**Fix.** It compares the counts of one member, and ignores members without quorum.

**Test.** `tests/alerts_test.yml`: the case of a stale member.
