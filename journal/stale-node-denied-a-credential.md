# A member without quorum denied a valid token

Status: current. Found by a model that compared the guarantees with those of 0.4, and by one testing commands.

## Symptom

The manual had narrowed "a subscriber with a valid key is never denied" to nodes that have its grant. Relays and agents
did not need that: without a confirmation after the hello, they refuse with the retryable `unavailable`. The gateway did
have the bug. A read with a token that was created after the member's epoch got the final 401 `unauthorized`.

## Cause

Only writes checked for quorum before they rejected a token.

## Fix

Such a read gets 503 `no_quorum`, and the manual has its promise again. Cost: a wrong token also gets 503 from a member
without quorum.

## Test

`test_nodes_without_quorum_do_not_deny_a_credential_of_a_later_epoch` covers the gateway, a relay and an agent.
