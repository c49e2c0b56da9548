# Desired state is a comparison, and a Ceph cluster is a desired state

Status: current.

**Problem.** `import` replays commands, so it needs a checkpoint to apply none twice, and it cannot say what differs.

**Choice.** `apply` compares a file of items with the map and sends the difference, so a rerun needs no stored progress. The commands for one
record come from `record_commands.py`, which was part of `undo`. `import` shares the division into requests
and the summary of their results. Its checkpoint has no counterpart, and `undo` sends one atomic batch.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A change deletes dependent records, such as a vacated host's flags | Predicting the module's deletions in the tool | Compare again after writing, at most three times |
| Concurrent writers | `if_version` everywhere: every boot changes a daemon's version | Only when pruning a client or a pool |
| `in` of a daemon that the service has marked out | `false`, which a later `apply` would make permanent | `true`, which its next boot fulfills |
| Fences and assignments | A section: an old file would lift them | None, except one that only adds fences of addresses |

**Ceph.** Reproducing CRUSH would be a third placement version. Pinning every PG as an override moves nothing, works for any rule, and lets the
balancer release the pins. A rule is converted by the set of OSDs that it takes, not by its text, so separate roots for each class convert too.

A generated cluster of 4,000 OSDs and 73,729 PGs takes 81,756 commands. The `ceph pg dump` format is tested only with a generated file,
because the samples' OSDs never ran.

**Guards.** The first version let every client skip pool ids and pin against a rule without `force`, which weakened two promises for one tool.

| Who supplies `force` | Why not |
| --- | --- |
| The operator, with `apply --force` | It disables every guard of the file |
| The converter, in the file | A later `apply` of that file would pin released PGs again, unguarded |
| **`apply`, by facts of the map** | Chosen. A pin is forced only until a daemon has booted. An id is forced only if it was never used and a dry run without it passes, since `force` also disables the guards of `size` and `pg_count` |

A PG whose pin already breaks the rule may get another without `force`, or no drain could move one of its copies.
