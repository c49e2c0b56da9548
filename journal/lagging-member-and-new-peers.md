# A member that missed replacements never asked the new members

Found by a model that tested consensus.

Member 5 was down while 1 and 2 were replaced by 6 and 7. When 5, 6 and 7 restarted, 5 stayed in recovery although the other
two kept sending it messages, so a connected majority with intact disks had no quorum.

It sent `Recover` only to the members in its own log and in `members.bin`, and fetches only from a peer that has replied.
It now also asks every connected peer whose log is ahead. Adopting such a log is always safe, and the peer's connection
serves for the request.

The first version did so with an empty log too. The simulation failed within 25 seeds: after a restore, a removed member
that still ran gave an empty member the old history. A log with entries contradicts another history, and an empty one
has its seed configuration, so only the former asks.

It costs nothing. `Restart.LaggingMemberLearnsOfItsNewPeersFromThem`, `test_majority_restart.py` and the simulation's
`restart_after_missed_replacements` fail without it.
