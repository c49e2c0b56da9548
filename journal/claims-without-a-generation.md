# An agent of 0.5 could not expose a rollback

A member booted from a snapshot and formed a bare majority with a lagging one. Only an agent of 0.5 held the lost epochs. Its
hello names no generation, so it made no claim, and acknowledged commands were lost.

**Rule.** A subscriber that holds an epoch which the cluster lacks stops the members. The obstacle is that such a cache may also be
that of an earlier cluster with the same id, and the protocol of 0.5 cannot ask an agent for a record.

| Option | Verdict |
| --- | --- |
| Count the agent if the map records the boot of a daemon behind it | Misses hosts that have only VMs, and hosts whose daemons died in the same outage |
| Store which agents have followed this generation | Exact, but a write for each of 8,250 agents, in a ledger that members repeat every second, only for one old release |
| Count every listed agent | An agent with a foreign cache stops a healthy cluster as soon as it is added |
| **Count it on a member whose own rollback would explain the claim** | Chosen |

A rollback loses chosen entries only if the rolled-back member helps to elect a leader. A rebooted member that finds a voting majority
of its peers adopts their log, so its past is irrelevant. Any other rebooted member has `Core::may_hide_rollback()`, which includes
the first members of a cluster that was rolled back as a whole. Only those judge a claim whose generation a relay has assumed. Once
recorded, it is an ordinary claim. An epoch from before a restore is no claim, because the new generation retains no such epoch.

A wrong stop now needs a listed subscriber of 0.5 that keeps a foreign cache, and so is stale and reported as `subscriber_diverged`,
until a reboot without a voting majority. `claim overrule` ends it.

An agent of 0.5 sends its hello once, possibly to a lagging member while the rolled-back one is still down. The relay therefore repeats the claim
every second while that agent is connected and ahead.
