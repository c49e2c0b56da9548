# A missing heartbeat is no evidence

Status: current. It replaces the rule for stalled reporters of `stalled-heartbeats-and-down-witnesses.md`.

## Problem

A daemon's mask named the witnesses that had answered, and the controller took every other witness for unreachable. But an
answer is also missing if no heartbeat was sent. `missing_heartbeat_test.cc` found four ways to that:

| Run | Seeds that failed |
| --- | --- |
| An even split, while some daemons stall for up to 12 s. A stalled daemon's empty mask was outranked by its own side | 84 of 100 |
| Three sides, with stalls outside the witnesses | 47 of 50 |
| Witness racks are renamed up to 1 s after their selection, some with stalls or with maps that are 3 s late | 232 of 300 |
| Half of the racks hang up to 1 s after the selection | 53 of 100 |

The third had failed once on real programs, where nine running daemons went down, and a wait in the test had hidden it. It
needs neither a stall nor a late map. A daemon that has probed the witnesses keeps its majority for 2 s after they fail, and
one that has not yet probed them lacks it at once. The bracket of 1.5 s assumed that both notice within one heartbeat interval.

## Options

| Option | Result |
| --- | --- |
| A wider bracket | Not built. It delays every mark-down, and a longer stall or a later map defeats it |
| Only a flag for a stall | Not built. It leaves the new witnesses and the late maps |
| The notice also names the witnesses that are unknown | No failure in 5,500 seeds |

The answered witnesses are a lower bound of what a daemon reaches, and with the unknown ones an upper bound. It forms a side
by the first, and is cut off only by the second. A boot is still held by the first, since holding marks nobody down.

A stalled daemon has no upper bound. It still goes down if a majority answers others during its stall, as a hung daemon
must even without peers. Without a majority it needs the reports of the highest side.

## Costs

- Without a majority, hung daemons go down after about 8 s instead of 5 s, and only if two hosts report them.
- A side whose daemons all stall sends what a hung side sends, and the other side's heartbeats to it are unanswered in both
  cases. So it loses, even if it would have ranked higher.

## A side that stalls as a whole

The second cost was listed as a wrong answer, because part of the lower side may be down already when the higher one loses. No rule
avoids it. `SideThatStallsIsJudgedAsOneThatHangsAndOneWholeSideRemains` runs each seed with a stall and with a hang of the higher
side, and the states are equal at every step: neither sends heartbeats, and the partition hides whether it answers them. A rule
that kept the stalled side would keep a hung one as the only side that is up. In 300 seeds the higher side lost 39 times, never within
6.4 s of the stall's start, and 5 times after part of the lower side had gone down. That part booted again, no step had all
daemons down, and exactly one whole side was up in the end.
