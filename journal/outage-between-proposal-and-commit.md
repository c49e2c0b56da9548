# An outage between a command's timestamp and its commit

Found by a model testing the core. A command has the time of its proposal, and a later leader may commit it after any time.

## A fence lost its TTL

A fence of 15 s that was open during an outage was in the map for 1 s. The entry now has `ttl_seconds`, and every
controller records when it arrives. The TTL must have passed since then too. A member that caught up late and then leads
keeps a fence for up to twice its TTL. Test: `BlocklistExpiry.CountsTheTtlFromALateArrival`.

Still open: the arrival is only in memory, so a controller that starts after the commit, or gets the entry in a snapshot,
expires it at `expires_at_ms`. Restarting the TTL in those cases could keep a long fence forever.

## A guarded command was applied with old evidence

An unforced `daemon.replace` was applied 40 s after its check. A leader now imposes `stale_evidence` on an inherited command
without a result once its deadline has passed. Test: `Outage.InheritedCommandWithExpiredEvidenceIsRejected`.

Still open: a result that a member had accepted before the outage. A new leader that finds it in phase 1 cannot always tell
whether a majority had accepted it, and so whether it was acknowledged and published. It must adopt it. A second round that
confirms the age has the same window after its own proposal.
