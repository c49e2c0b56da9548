# A rack's relay exceeded its request limit

Status: current. Found by a model reading the journal.

## Symptom

With two connections, 39,800 requests were accepted in 0.1 s, against a burst of 20,000 and 10,000 per second.

## Cause

Each connection had its own token bucket, which started full.

## Fix

Each relay process has one bucket for each name of a rack's relay, and keeps it when the connections close. Like the other
limits of a relay, it applies to each process. No cost.

## Test

`test_request_rate_limit_of_a_rack_relay_covers_all_of_its_connections`.
