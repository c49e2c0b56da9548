# A new leader started its own four failure epochs

**Found by** a model that listed every promise of 0.4.

**Symptom.** If the leader changed during a rack's failure, the burst made more than four epochs.

**Cause.** Only the controller that submitted a batch knew of it.

**Fix.** A follower's controller counts each epoch that marks a reported daemon down as a batch of its own schedule. The
new leader has no reports, so it holds the fourth batch until they have been repeated and their 2 s have passed.
Reports that wait for a missed beacon, which takes a new leader 15 s, fall outside the burst and make their own epochs.

**Cost.** After a change of leader in a burst, a mark-down can wait 3.2 s. Not on the commit or delivery path.

**Test.** `test_new_leader_continues_the_batches_of_a_burst` in `test_failure_batches.py`.
