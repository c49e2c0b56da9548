# A history page carried the epoch that fenced its receiver

Status: current. Found by a model testing the client library.

## Symptom

Of 100 clients that polled `get_history` for their next epoch at a standalone relay, 6 received the epoch of their
fence.

## Cause

Relays and agents forwarded a query unchanged, and their upstream may be ahead of the epoch by which they authorize.

## Fix

A relay limits each query to its newest epoch, and an agent to its published one. A query that starts later gets an
empty page with that epoch as `newest_epoch`. No cost.

## Test

`ReadsNoEpochForWhichTheSubscriberIsNotAuthorizedYet` in `tests/unit/publisher/past_epoch_test.cc`, and
`FetchesNoEpochAfterThePublishedOne` in `tests/unit/agent/dispatcher_test.cc`.
