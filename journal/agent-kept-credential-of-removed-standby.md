# An agent kept the credential of a removed standby

Status: current. Suspected by a model reading the code, and reproduced with two members.

## Symptom

After the member of an agent's standby connection was removed, subscribers refused the agent's credential for its revoked
issuer, and stayed on direct connections. No answer was wrong.

## Cause

Both connections supply a credential, and the agent uses the later one. Without a new standby, nothing replaced it until
the feeding relay's next renewal.

## Fix

When one of the two connections closes, the agent gets the latest credential of the other again.

## Test

`test_agent_returns_to_the_credential_of_its_feed_when_its_standby_is_removed` in
`tests/integration/test_agent_changes.py`.
