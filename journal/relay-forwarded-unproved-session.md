# A standalone relay forwarded a session whose proof it had not verified

Status: current. Found by a model reading the fix for [enrolled agents](invented-sessions-and-enrolled-agents.md).

## Symptom

An enroller's agent reported a forged session before the map had that daemon. Behind a standalone relay, `/v1/sessions`
listed it once the daemon was created. Its notices and barrier confirmations were still dropped.

## Cause

The relay defers the verification until the map places the daemon on that host, but reported the session at once. Its
upstream gets no proof.

## Fix

The relay reports such a session only after its proof has passed, at its first notice or within a second.

## Test

`test_proof_is_verified_when_the_map_gains_the_daemon` in `tests/integration/test_restricted_authority.py`.
