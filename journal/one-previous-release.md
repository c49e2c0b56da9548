# Supporting one previous release

Status: current.

## Problem

Release 0.5 ran beside the members of 0.2 to 0.4, and ran the modules of 0.1 to 0.4. It had no way to ask a peer for its release,
so five places compared module hashes and took any other hash for 0.4. The leader classified commands by searching their
JSON for substrings. Of the README's known issues, about 20 needed a program or a module of 0.4 or earlier.

## The data of old releases

A store holds its active module, and this release provides only the host interfaces of 0.5 and 0.6.

| Option | Why not |
| --- | --- |
| Keep running the old modules | Their bugs stay: a fence's TTL counts from its proposal, and the module of 0.2 checks no evidence |
| An offline `clustermapd migrate` on each member | Members stop at different log indexes, and the tail of a log may or may not be chosen. A conversion at each member's own index gives five different states. One on the newest member alone is a restore, which must guess about that tail |
| Old modules answer queries, and the operator finalizes | `token recover` is a command, so an operator without a token could never finalize |
| **The leader finalizes by itself** | Chosen |

An activation never needed the outgoing module, only its format number, and the results of old commands are in the log. So
Paxos brings the members to one index as usual, and the conversion is the next command. The cost is that the last member's start
is irreversible. A cluster in that state accepts no command, so nothing else could follow but the old binaries.

The first draft had a `migrate` that only stored the operator's consent. It would have converted nothing, and was dropped.

## No way back to 0.5

The downgrades to formats 1 to 4 are deleted. Refusing `--rollback` was not enough: 0.5 takes a module that it cannot load for
one of format 1, so its own finalization would have run on records of format 5 without an error. A store with a generation
therefore has a format version that 0.5 refuses.

## What 0.5 does with a member of 0.6

| Place in 0.5 | Consequence |
| --- | --- |
| The forwarder | It takes the leadership for an `undo` with a condition. Safe. 0.6 does not take it back, or the two would alternate |
| The check of features | It asks the hash only if the leader lists no reachable members, and 0.6 lists them |
| The choice of an intermediary | It prefers a member of its own release to the leader. That needs two cut links to fail, and then times out |
| The gate of revocations | It counts another release as having written `tokens.bin` after 0.6 s. `compat/token_file_gate.h` answers it, and hides the module's hash while a write is overdue |
| The activation gate | It starts no rebuild, and sets `lacks_checkpoint` only while it knows of no other module. The workers of 0.6 still obey that field |
| Snapshots | It tests the presence of `syncs_during_download`, which 0.6 therefore always sends |

0.5 declares nothing either. It is told from 0.4 by that same field, in `compat/member_release.cc`. The hello could not be used,
because it is equal in both. Dropping every message before a peer's first status would be exact, but a member sends none to a peer
outside its configuration. So a member of 0.4 is heard for at most one status interval.

## Traits

The dry run writes a `CommandTraits` to a new output channel, which makes the host interface `host_v4`. The substring search
remains in `compat/` for commands that the module of 0.5 has admitted. Three of its six searches served only the module of 0.4, and are gone.

The gateway still reads a body with a JSON parser in two places, where no result of the module exists: for the queue in
which a request waits for its dry run, and to redact a body on which the module trapped. Their names are generated from the module's table.

## Agents that an enroller added before 0.5

Their records do not show it. Restricting only the agents with a version below the finalization of 0.5 was wrong, because
an `agent.add` with the same key raises the version and keeps the missing restriction. So the finalization restricts every
agent of a map that an earlier release has run. That costs an agent that an admin added one signature check per daemon and attachment.
