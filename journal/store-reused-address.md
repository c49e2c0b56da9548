# A daemon of the example store answered for the previous owner of its port

Status: current. Found by a model testing the storage system.

## Symptom

Two daemons of a host crashed, and one restarted on the other's port before that one was marked down. It answered a
peering query in the other's name, so the PG started from an old copy and overwrote a confirmed value. It also answered
the heartbeats, so the dead daemon stayed up.

## Cause

Requests between daemons named no receiver.

## Fix

Each request names the receiver's instance id from the map, and any other process refuses it. A daemon id alone would
not do, because a later process of the same daemon may have another disk. For the same reason, a primary addresses an
acting daemon by the map of its own interval. `docs/serving.md` has the rule.

Cost: The store's protocol changed, so its daemons must be upgraded together.

## Test

`test_daemon_does_not_answer_for_the_previous_owner_of_its_address`, in `tests/object_store/test_store_peers.py`.
