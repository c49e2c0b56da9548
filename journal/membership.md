# Membership change

Status: current. Commit: 0c039a1.

## Problem

Operators replace a member when one is already down, and they mistype addresses. No change may cost the quorum.

## Options

These were compared on paper; only the last was built.

| Option | Outcome |
| --- | --- |
| Add a voter directly | With two of five down, adding a member that is not running leaves three of six, and the change cannot be undone. A cluster of one can never grow safely. |
| Refuse an addition until the new member has caught up | The leader would have to replicate to a member that is in no configuration, and that state would be lost at every election. |
| Two configurations at once, for arbitrary changes | Every quorum rule, including the three of recovery, would need two majorities. Replacing one machine does not need it. |
| Add a learner, which the leader promotes | Chosen. An addition never changes the quorum, so the operator may start the machine before or after the command. The cost is one more log entry. |

A configuration takes effect when it is appended, so the leader keeps proposing during a change. Majorities of two configurations that differ by one voter intersect. Two different successors of one configuration need not, so a new leader first chooses an entry of its own ballot, after which an earlier leader's unchosen change can no longer win.

Members answer `Prepare`, `Recover` and `Fetch` from any authenticated sender, and after their own removal. A removed leader may hold the only copy of the most advanced log, and a lagging member may not know the current leader. A removed member that keeps running never wins a pre-vote.
