# A loss of data was judged by an outdated configuration

Suspected by a model that read the recovery, and shown on real members by another.

Two of four voters stalled while a learner was promoted. The other three acknowledged 20 commands and lost their disks. The
surviving log still had four voters, of which two are no majority, so the cluster recovered without the commands and reused
their epochs. A lost removal does the same. After lost replacements, recovery stopped but health did not show `data_lost`.

A majority now also counts as having lost data if half of the voters and a learner have, or a majority of the configuration
in `members.bin`. The latter applies only to a member that lost data itself, and only if that configuration can be the later
one: it has a higher id, or half of the voters have lost data.

Requiring that more than half of the voters keep their data would need no second configuration. But a cluster of two could
then not replace one disk. The cost of the chosen rule is `data_lost` when half of the voters and a learner that was never
promoted lose their disks together.

A model that reviewed this showed in the simulation that a lost removal stayed unnoticed if `members.bin` was lost too. The
removal's command is chosen by the old majority, so a survivor has it. With such a command in the log, half of the voters now
count as a majority, unless the departing one is among them.

The three tests `Restart.LossOfAMajorityIsJudgedBy...` and the scenario `LostRemoval` fail without these rules.
