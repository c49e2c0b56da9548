# A member of 0.4 with the highest id prevents elections over long round trips

Status: open. Found by a model reviewing [elections over long round trips](no-election-over-long-round-trips.md). In release 0.4, no
such election succeeds.

All links had a round trip of 0.6 s, only member 5 ran 0.4, and the leader was killed. No leader was elected in 25 s, although the
upgraded members were a connected majority. With member 4 on 0.4 instead, member 5 was elected.

From the code: over such links every member wins its pre-vote, and the highest id has the highest ballot. That member deposes the
other candidates, gives up after the election timeout, and wins the next round too.

No fix was tried. The code of 0.4 cannot change, and refusing its pre-votes or ballots could block an election that needs it.
Upgrade the highest id first, or raise `election_timeout_ms` above the round trip.

The expected failure is `SlowMajority.WritesSucceedAfterTheLossOfTheLeaderIfTheHighestIdRunsThePreviousRelease`. It models 0.4 by
dropping the late replies that 0.4 ignores.
