# What a complete restore proves

A model testing restores read the planner, the judgement and the paths of the answers, and tried its ideas on the real programs.
`tests/integration/restore/test_completeness.py` repeats each find.

## The gap that no rule closes

Daemon 0 is the only up daemon at a backup, and then crashes. It is marked down, daemon 1 boots, and a fence's barrier succeeds.
The members and daemon 1 are lost. Daemon 0 answers the restore with the backup's epoch, so it was complete, and its status said
that no fence with a barrier was lost.

The backup and the answer are, byte for byte, those of a cluster that stopped at the backup. Any judgement treats both alike.

| Option | Why not |
| --- | --- |
| Call no restore complete | Every restore then needs the operator's decision, which nobody reads for long |
| Also wait for the source's down daemons | One dead disk makes every restore incomplete. Daemons that were created later, and a barrier without any up daemon, remain |
| Fail a barrier unless a daemon of each earlier epoch holds a later one | No fence succeeds after the loss of all those daemons, although marking them down is the documented remedy |

So the promise is now exact: a complete restore has every fence that one of the source's up daemons confirmed. The rest needs all of
them to miss every later epoch and be marked down, and every later subscriber to be silent. None of 10,000 simulated chains has that.

## Found and fixed

| Trigger | Effect | Rule |
| --- | --- | --- |
| A daemon loses its cache, takes a stale map from a lagging member, and restarts | Its mark was exact and above 0, so it was reliable, and a restore without a fence that it had confirmed was complete | The mark's file stores whether a quorum ever confirmed one of its maps |
| A fence with a barrier, before `restore finish` | It succeeded, although a daemon that the source lacks kept its map | A restoring generation passes no barrier |
| A host that was off since an earlier restore answers with a discarded epoch | The status proposed its old cache as the source, and after that the newer one, without end. The simulation had hidden that behind a limit of two repetitions | Only a conflict above the source proposes a cache |
| A relay or a partial client has the newest epoch | The status named no existing cache, although a daemon had one above the source | It names the newest whole map |
| A listed member is ahead of the source, so no quorum forms | `restore status` and `finish` said only "use another member" | They print health, whose remedy has the step |
| The runbook's block is pasted, and the finish fails | `pause` was unset before the lost changes were repeated | The two commands are joined |

The simulation gave every daemon a cache at its mark, so a judgement that ignored answers without a hash passed. With single lagging
caches it still passed 10,000 chains, because another daemon had the hash. All caches now lag together in some chains.

## Tried without a find

The runbook, while clients write to the example store and a client commits fences at the moment of the loss: through agents and
four rack relays (complete in 3.3 s), and with daemons of release 0.5 below agents (complete in 2.8 s). Direct daemons of 0.5, and
daemons that were killed with their agents, make it incomplete, as the rules say. No object and no acknowledged fence was lost.
Also a restore without any store, one on every member, and `--remove-keys` with `import` while the store runs behind rack relays of
0.6 and of 0.5.

Not tried: real `ssh` and systemd, and a large fleet. The simulation has no
answers of release 0.5, damaged stores or `--remove-keys`.
