# A failed history read disconnected the agent every 5 s

Status: current. Found by a model testing the client library.

## Symptom

During an outage, one request for a past map made a standalone relay disconnect the agent repeatedly, also after the
requester had exited.

## Cause

A disconnection was the only way to report a failed read, and the agent repeats unanswered queries on each connection.

## Fix

A stale relay answers with a page that has `error`, if the query has `accepts_error`. The library repeats the query
until its deadline, so nothing outlives the requester. A fresh relay still disconnects: its subscriber would otherwise
never try a member that can read the epoch. Queries of a library of 0.4 behave as before.

A model reading that change found that an agent or a relay of 0.4 merges queries that differ only in `accepts_error`, so a
library of 0.4 could get the page and report `not_found`. Those nodes are disconnected as before
(`AnAgentOfAnEarlierReleaseGetsNoPageWithAnError`; not reproduced on the programs of 0.4).

## Test

`test_past_map_request_outlasts_an_outage_without_disconnecting_the_agent` in
`tests/integration/test_delivery_faults.py`, and `tests/unit/publisher/past_epoch_test.cc`.
