# A member without a majority deposed a leader of 0.4 for each `daemon.mark_lost`

**Found by** a model testing partly cut clusters of 0.4 and 0.5, which saw a 503. Another reproduced one from the code.

**Symptom.** An upgraded member of four reached only the leader, which ran 0.4. While it had a `daemon.mark_lost` to submit, the other
members repeatedly lost their leader.

**Cause.** Such a member [takes over the leadership](lost-epoch-below-command.md) first, also for `undo` and `import`. The leader checks only
its own link to the target, whose ballot deposed it and then got no majority.

**Fix.** The member requests the transfer only if it reaches a majority of voting members. Otherwise its 503 says so and names the remedy.

**Open.** That 503 remains. The member can neither lead nor reach an upgraded leader, and a leader of 0.4 could store a wrong `lost_epoch`.
Among five members, one link besides that to the leader suffices.

**Test.** `test_mark_lost_on_an_upgraded_member_that_reaches_only_a_leader_of_release_0_4` in `tests/integration/test_lost_epoch.py` asserts
that no transfer is committed, and has the 503 as its expected failure.
