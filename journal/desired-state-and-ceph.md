# Desired state is a comparison, and a Ceph cluster is a desired state

Status: current.

**Problem.** `import` replays commands, so it needs a checkpoint to apply none twice, and it cannot say what differs.

**Choice.** `apply` compares a file of items with the map and sends the difference, so a rerun needs no stored progress. The commands for one
record come from `record_commands.py`, which was part of `undo`. `import` keeps its own batches, because its checkpoint digests each command.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A change deletes dependent records, such as a vacated host's flags | Predicting the module's deletions in the tool | Compare again after writing, at most three times |
| Concurrent writers | `if_version` everywhere: every boot changes a daemon's version | Only when pruning a client or a pool |
| `in` of a daemon that the service has marked out | `false`, which a later `apply` would make permanent | `true`, which its next boot fulfills |
| Fences and assignments | A section: an old file would lift them | None |

**Ceph.** Reproducing CRUSH would be a third placement version. Pinning every PG as an override moves nothing, works for any rule, and lets the
balancer release the pins. A rule is converted by the set of OSDs that it takes, not by its text, so separate roots for each class convert too.

A generated cluster of 4,000 OSDs and 73,729 PGs takes 81,756 commands. The `ceph pg dump` format is tested only with a generated file,
because the samples' OSDs never ran.
