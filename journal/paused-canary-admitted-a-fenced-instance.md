# A member with quorum admitted a fenced instance while its canary was paused

Status: fixed on members; open below them. Found by a model that recorded client histories. Release 0.4 has it too.

## Symptom

With one canary paused, an instance connected to that member after its fence was acknowledged. After 1.1 s, it was admitted and
got the map of the epoch before the fence. A newly granted client was refused with the false message "the relay has no quorum".

## Cause

An admission waits at most 1 s for the canary, and not at all in a hold. It was then decided by the last released epoch, although
the read barrier had passed and the fence was among the withheld epochs. A relay that its canary had made stale also waited only
200 ms for the barrier.

## Fix

An admission must also pass the newest withheld epoch, or gets `unavailable`. A change of the permitted sections is exempt, because
it would refuse a valid client under both masks. While the replica has quorum, a stale relay waits for the barrier.

Refusing everybody during the wait would have denied new subscribers the last good epoch in a hold.

## Cost

The relay decodes one record that the canary has not passed: the subscriber's own. The check of a command's writes runs the same
code. Nothing changes on the delivery path.

## What remains

An agent or a standalone relay receives no withheld epoch. Until it reaches a member whose canary works, it decides by its own epoch,
as without quorum, and the subscriber is stale. Sending it the withheld records would expose it to what the canary exists to stop, and
refusing every subscriber would end new attachments on all hosts during a hold. A subscriber that is already connected learns of its
fence when the feed continues, and gets no epoch from that one on.

## Tests

In `tests/integration/test_canary.py`: `test_a_fence_refuses_an_instance_before_the_canary_has_passed_it`, and the expected failure
`test_a_fence_refuses_an_instance_at_an_agent_during_a_hold`.
