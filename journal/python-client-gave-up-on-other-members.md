# The Python client drew final conclusions from partial answers

**Found by** a model reading the failover code. Another model reproduced the three cases with scripted servers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A stored request id, resubmitted by a new process during an outage, raised `UnavailableError` with the status `refused`, although it was applied | Only the process's own attempts counted | For an id that the caller chose, an outage is `UnknownOutcomeError`. `clustermapctl` reserves its random ids, so it still exits with 5 for those |
| A stale response won although a current member was only overloaded or slow | It was returned after the first round | Members that timed out or are overloaded are retried for 3 s more |
| One member's 410 was final, although members trim independently | 410 was a final status | It is returned only if no member has a better answer |

Waiting for the whole `timeout_s` was rejected: during a partition, every stale read would take 15 s.

**Cost.** A stale read takes about 3 s more while a member is silent. A 410 takes a request to each member.

**Tests.** The last three of `test_python_client_responses.py`.
