# A lasting latency hides the age of notices (open)

**Found by** a model testing the [age limit of notices](delayed-notices-counted-as-current.md).

**Symptom.** A proxy delayed everything from a daemon to its only relay by 6 s. The controller ignored its status reports for 9 s,
and then took them for current, so each counted for 21 s instead of 15. Release 0.4 never saw a delay.

**Cause.** `SenderClock` forgets readings after 10 s, to follow a clock that has stopped. One-way readings cannot distinguish that
from a latency.

**Not attempted.** A fix needs round-trip times in the protocol. It must also keep accepting such a daemon's beacons, or the
controller would mark a running daemon down.

**Test.** `test_report_behind_a_lasting_latency_is_ignored` in `tests/integration/test_delayed_notices.py`, an expected failure.
