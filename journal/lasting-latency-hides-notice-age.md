# A lasting latency hid the age of notices

**Found by** a model testing the [age limit of notices](delayed-notices-counted-as-current.md).

**Symptom.** A proxy delayed everything from a daemon to its only relay by 6 s. The controller ignored its status reports for 9 s,
and then took them for current, so each counted for 21 s instead of 15. Release 0.4 never saw a delay.

**Cause.** `SenderClock` forgot readings after 10 s, to follow a clock that has stopped. One-way readings cannot distinguish that
from a latency. For the same reason, a restarted controller took the backlog of a paused replica for current.

**Fix.** Each hop converts by a lower bound of the clock offset, which only a round trip raises. A confirmation carries the relay's
clock, and the next request returns it. The greeting and the hello are the first round trip. The controller probes each member's
relay that sends it notices, and holds those until the first answer. That replaced the readings which relays sent to all members.
A late notice restarts the beacon timeout, so a daemon behind such a latency stays up.

**Cost.** 9 bytes in each confirmation and request of a daemon, agent or relay, and at most two round trips per second to each
member's relay process. Behind such a latency a daemon cannot boot or peer, but its map is stale there anyway.

**Tests.** `test_report_behind_a_lasting_latency_is_ignored_but_not_after_a_stopped_clock` and
`test_report_that_waited_in_a_replica_across_a_controller_restart_is_ignored` in `tests/integration/test_delayed_notices.py`,
`notice_age_test.cc`, `relay_clocks_test.cc` and `Liveness.LateBeaconsPreventTheBeaconTimeout`.
