# A restored cluster needed all its members

Found by a model that tested restores.

After a restore, four of five members applied no command in 50 s. Every disk was suspect, so only the replies of all members
could end a recovery.

An empty member that has never voted in the new history has forgotten nothing. The difficulty is to tell it from one that
voted and was wiped. A majority now suffices if it includes the *founder*, the disk that the restore wrote, if no mark shows
a loss on it, and if no log has grown since the restore:

1. A member first votes after a second round with the founder, or with a majority of voting peers.
2. Take the wiped member of a later majority that first voted earliest. If the founder answered its round, the founder has
   its mark. Otherwise one of its voting peers is in that majority, voted earlier, is therefore not wiped, and has the mark.

| Option | Counterexample |
| --- | --- |
| Any majority whose marks show no write | Members 1 to 3 commit, and 3 is wiped. Members 4 and 5 have only the restore's marks, and elect with 3 |
| Any disk that a restore wrote is the founder | Member 1 is replaced with a copy from before its first start, and elects with 4 and 5. The restore therefore records the store's identity in `progress.bin` |

`PaxosState` and `RecoverReply` each gain a field that release 0.4 ignores. Without all members, the first write waits 2 s.
`RestartAfterRestore` tests the rule and both counterexamples; `test_majority_restart.py` and the simulation's
`check_restore_with_majority` fail without the fix.
