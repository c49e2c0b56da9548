# A candidate that needed a stalled disk blocked every election

Found by a model that tested consensus.

Member 1's disk stalled, its link to member 5 was cut, and the leader crashed. Members 3, 4 and 5 were healthy and connected,
but had no leader for 45 s. Member 1 was the candidate, lacked only its own promise, and kept sending `Prepare`, which kept 3 and 4
from starting a pre-vote. A stalled follower in a bare majority did the same.

Phase 1 still has no deadline. But 1.5 s after its own promise is synced, a member that is still waiting grants pre-votes, and a
follower starts one. A second election therefore begins only if a majority has synced its promises, which is when it can succeed.

A deadline for the candidate, doubled at each attempt, was the alternative. A bare majority with one slow disk would have gone
through several ballots for each member before one lasted long enough.

`StalledElection.YieldsToAMajorityWithWorkingDisks` fails without the fix, and `Election.UnsyncedPromiseDoesNotCount` shows that a
bare majority keeps its ballot.
