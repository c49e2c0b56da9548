# Delayed notices counted as current

**Found by** a model testing the clients.

**Symptom.** A clean status report waited 21 s in a paused agent and reached a new leader, whose guards then passed an unsafe
step. Withdrawn failure reports waited in a paused member and marked a healthy daemon down. A shutdown notice likewise ended
the same process's next boot. Any such notice also counted as a sign of life.

**Cause.** The controller dated a notice by its arrival. Only status reports had an order, and only under one leader.

**Fix.** A notice carries the time of its origin, which each hop converts to its own clock. The nonces of confirmation requests
were already clock readings, so the least delayed one gives a connection's offset. Members' relays send readings to all
controllers, so a new leader has the offsets. It ignores a notice that is over 3 s old, or older than its leadership. A notice
of release 0.4 is dated to the start of a stall of its receiver, or of the agent or relay that passed it on. For shorter
delays, failure reports have a sequence and a shutdown names its boot.

**Rejected.** Wall clocks would silence a daemon with a wrong clock. Stall detection alone misses delays in the network and
in the replicas.

**Limits.** A delay is not seen in a member of 0.4, in the network next to a library of 0.4, or between a member's relay and a
controller that has received no timely reading from it, as after the controller's restart. The last two have expected failures.
See also [a lasting latency](lasting-latency-hides-notice-age.md).

**Cost.** 9 bytes in each notice, and one message per second from each relay process with daemons to each member. After a
sender's clock has stopped for over 3 s, its notices are ignored for up to 10 s.

**Test.** `tests/integration/test_delayed_notices.py`, `tests/unit/feed/notice_age_test.cc`,
`Liveness.IgnoresAFailureReportThatItsWithdrawalHasOvertaken` and `Liveness.ShutdownNoticeDoesNotEndALaterBootOfTheSameProcess`.
