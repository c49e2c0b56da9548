# Time for fences

Status: current. Commit: fe07a93.

**Problem.** The leader's wall clock both stamped `blocklist.add` and expired it. With one member's clock 2 h off, a leader
change deleted a one-hour fence within 15 s.

| Option | Why not |
| --- | --- |
| Count the time to live on the controller's monotonic clock | Each restart of the controller restarts it, so a fence of weeks might never expire |
| The median of the reachable members' clocks | With three of five reachable, two wrong clocks are the median |
| Two order statistics: the majority-th smallest clock stamps, the majority-th largest expires | A reading that was delayed on a slow link looks like a clock that is behind |
| The same on intervals, bounded by an echo of the receiver's uptime | **Chosen** |

`cluster_clock_test.cc` tries every combination of at most two wrong clocks with three to five members running and a link
delay of 1 ms or 60 s. The leader keeps its own clock while that is within 500 ms of the bound, so that timestamps stay
ordered, and expiry waits those 500 ms. A leader proposes no command until it has a majority's readings, which takes one
status exchange (100 ms) after a start. A member of version 0.1 sends no reading and counts as agreeing with the leader.
