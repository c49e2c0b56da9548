# A barrier never succeeded after an agent's mirror led its feed

Status: current. Found by a model testing delivery.

## Symptom

With two rack relays and two concurrent fences, the second barrier named a current daemon as pending at every retry.

## Cause

An agent confirms an epoch once. If it had the epoch from its mirror before its feeding relay had sent it, that relay clamped
the claim to what it had sent, and forgot the rest. Only a barrier of a later epoch made the agent speak again.

## Fix

A relay keeps the whole claim of an agent or a relay, and counts it as far as it has sent epochs, at each poll. A direct
daemon's claim is still clamped, because it answers every request. Agents of earlier releases need no change. No cost.

## Test

`test_barrier_counts_the_single_confirmation_of_an_agent[leading_mirror]` in `tests/integration/test_relay_protocol.py`.
