# Propagation counts what the map expects

Status: current. Found by a model that watched the status page in a browser.

## Problem

| Symptom | Cause |
| --- | --- |
| 105 s after an agent was paused, all subscribers were current | Its connection had closed, and the count was a sum over connections |
| Until then, its subscribers counted twice | They had moved, and the paused agent could not report that |
| "Nobody lags" beside "0/2401" | The list had only delays, and a stale relay sends no epoch that could be late |
| Healthy relays were listed as slow | Their answers pass through the serving member's replica, which hung |

The rule that these broke: a count of those who answer cannot show who does not.

## Fix

The denominator comes from the map: its up daemons, agents and relays. A silent agent or relay counts none of its
sessions, because the map now accounts for it. Each entry has a state. A stale member names only itself.

## Options

| Option | Result |
| --- | --- |
| Remember each agent's last number of subscribers | Counts moved ones twice again, and differs between members and after a restart |
| Count every agent and relay as a subscriber | A stable denominator, but `current_count` would no longer be the number of daemons and clients |
| Send every client's identity to the gateways | 250,000 entries each second, and the map still would not say which clients should run |
| Each unavailable daemon, agent or relay counts as one | Chosen |

A stale agent is unavailable while its sessions are also counted, so the total is the larger of the two bounds, not their sum.

## Cost

None for an epoch. Each poll, once per second, now has the list of agents (8 bytes each), which every third had, and the
ids of the daemons (2 or 3 bytes each). A request reads the daemons, agents and relays on the gateway's background thread.

## A wrong guess

The first draft compared the map with the lists at each poll, and summed the counts at each request. For up to a second,
a silent agent had then left the counts and was not yet missed. Both now come from the same answers.

## Test

`tests/integration/monitoring/test_expected_subscribers.py` and `test_status_page.py`.
