# A crash loop left health `ok`

**Found by.** A model testing the operator's tools.

**Symptom.** Relay processes that ended 2 s after each start gave no warning, and `member wait` succeeded. Agents, gateways
and the controller had the same rule.

**Cause.** A warning needed 10 consecutive failed polls, and one answer reset that count.

**Fix.** `FlapDetector` also counts outages, and four without 15 s of work between them give the warning. For a member's
relay process, a new nonce is an outage. `member wait` restarts its settling window when a member's count of relay restarts
rises. A ratio of failed polls was not chosen, because the warning of one long outage would outlast it.

`member wait` ignores a standalone relay in a crash loop, as it does a stopped one. The upgrade runbook runs it before it
installs on a relay, so waiting would block the release that ends the loop. With a relay that was killed every 2 s, its six
daemons were connected at each of six returns, and health showed `relay_unreachable`.

**Cost.** Such a warning ends 15 s after the last outage. Agents are sampled every 3 s, so shorter outages may take longer
to show.

**Test.** `tests/unit/gateway/fleet_monitor_test.cc`, and the last two of `tests/integration/test_supervisor.py`.
A model auditing the release saw `CrashLoopHasAWarningUntilTheProcessIsStable` fail without the count of an agent's outages.
