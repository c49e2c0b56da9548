# Delayed notices counted as current

**Found by** a model testing the clients.

**Symptom.** A clean status report waited 21 s in a paused agent and reached a new leader, whose guards then passed an unsafe
step. Withdrawn failure reports waited in a paused member and marked a healthy daemon down. A shutdown notice likewise ended
the same process's next boot. Any such notice also counted as a sign of life.

**Cause.** The controller dated a notice by its arrival. Only status reports had an order, and only under one leader.

**Fix.** A notice carries the time of its origin, which each hop converts to its own clock. The offsets come from
[round trips](lasting-latency-hides-notice-age.md).
The controller ignores a notice that is over 3 s old, or older than its leadership. A notice
of release 0.4 is dated to the start of a stall of its receiver, or of the agent or relay that passed it on. For shorter
delays, failure reports have a sequence and a shutdown names its boot.

**Rejected.** Wall clocks would silence a daemon with a wrong clock. Stall detection alone misses delays in the network and
in the replicas.

**A member of 0.4** returns no clock, but its relay answers an empty query. The leader's controller sends one twice a second, and
after a gap of 2 s in the answers dates that relay's notices to the start of the gap, until 1 s after its end. That detects a
pause of the member or of its link, from the relay's first notice to that leader on.

**What release 0.4 prevents.** A controller of 0.4 dates every notice by its arrival. Nor is a delay seen in the network next to a
library or a member of 0.4. Take one run in
which a daemon of 0.4 sends a report at time 0 that is delayed by 10 s, and one in which it sends the same report at time 10.
The notice has no time, and the protocol of 0.4 permits any nonces at any intervals. The first process of 0.5 thus receives the
same bytes at the same times. It must count the second report, or no guard would pass during an upgrade, so it counts the first.
A newer daemon's `origin_time_ns` passes through a member of 0.4, but no round trip to that daemon bounds it. Both cases have
expected failures.

**Cost.** 9 bytes in each notice. After a sender's clock has stopped for over 3 s, its notices are ignored until the next round trip.

**Test.** `tests/integration/test_delayed_notices.py`, `test_report_that_waited_in_a_paused_member_is_ignored`,
`tests/unit/feed/notice_age_test.cc`,
`Liveness.IgnoresAFailureReportThatItsWithdrawalHasOvertaken` and `Liveness.ShutdownNoticeDoesNotEndALaterBootOfTheSameProcess`.

An independent model showed that a report still counts if the leader changes while the relay of 0.4 is paused, because the new
leader has not probed that relay. Ignoring each relay's first notices would delay boots and failure reports. That has an expected failure.
