# A learner that never started blocked the recovery of all voters

Found by a model that tested consensus.

After `member add` with a wrong address, the five voters were moved by copy. All were suspect, the round waited for every
member of the configuration, and the learner could not be removed without a quorum.

Waiting only for the voters would be unsafe. Two of four voters can promote the learner and then commit with it alone; if
those two lose their disks, only the learner has the entries. A learner is therefore skipped only if more than half of the
voters have lost no data, since one of those holds any promotion that was chosen.

It costs nothing. `Restart.CopiesOfAllVotersNeedNoLearner` and the simulation's `restart_copies_without_learner` fail without
the fix. `Restart.HalfOfTheVotersNeedTheLearnerThatTheyMayHavePromoted` guards the exception.
