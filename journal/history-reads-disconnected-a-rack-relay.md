# Reads of past epochs disconnected a rack's relay

**Found by.** A model testing the [shared request limit](rack-relay-request-limit.md). Release 0.4 does not have it.

**Symptom.** 24 daemons read past epochs at up to 800 requests/s each, through a rack's relay with `process_count = 8`.
The member dropped that relay's connections 66 times in 8 s.

**Cause.** An empty shared bucket closed whichever connection sent next, although no process knows the sum of the rates.

**Fix.** The upstream stops reading such connections, and resumes them in turn as the bucket refills. Only a connection
that exceeds the limit by itself is closed.

**Cost.** One more token bucket for each request of a rack's relay, and one read of 64 KiB held for each waiting connection.

**Test.** `test_connections_of_a_rack_relay_that_together_exceed_the_limit_are_delayed_and_stay_open`.
