# A leader that could not commit was never replaced

Status: replaced by [one rule](one-leader-rule.md). Found by a model testing consensus.

## Symptom

- The leader had reached only two followers since its election, and one of those three disks stalled. No write applied in
  45 s, although a majority was healthy and connected.
- The leader's link carried 2 Mbit/s at 200 commands/s. No write applied from 10 s to the end of the run at 60 s.

## Cause

Only contact was measured. Heartbeat replies need no disk, and arriving bytes counted whatever their age. The leader compared
its disk only with the commit index, which did not advance.

## Fix

Each follower has a `LeaderMonitor`. It grants pre-votes once its synced entries have seen no commit for `max_disk_lag`, plus
two of its own syncs and its round trip. The leader echoes a timestamp of `Accepted`; above a round trip of 5 s, the follower
also starts a pre-vote each second. Only pre-votes change, so safety does not depend on it. The first case now takes 1.7 s,
and the second under 10 s.

A transfer by the leader was rejected: its message would wait behind the log on the slow link, and the leader cannot tell a
cut link from a dead member.

## Cost

A follower cannot tell one saturated link from five. If all are saturated for 5 s, there is one useless election. It multiplies
the timeouts by 8 until there has been no such delay for 10 minutes, so a second real fault in that time lasts 12 or 40 s.
`Accept` and `Accepted` grow by about 7 bytes. A leader of release 0.4 echoes nothing, and is not replaced for a slow link.

## Test

`tests/unit/paxos/leader_monitor_test.cc`, and `StalledDisk.SteadilySlowDisksAndACutLinkCauseNoElection`. Three cases of
`SaturatedLink` are expected to fail: a leader of 0.4, two followers of 0.4, and the saturation of all links.
