# An agent that was cut off for 7 days admitted nobody

Status: replaced by [an expiry that fails closed](expiry-fails-closed.md). Found by a model reading the journal and the manual.

## Symptom

With its clock 8 days ahead and the cluster down, a new subscriber got no map, although the agent had one.

## Cause

Only a member can renew the credential, and the library refused an expired one.

## Fix

The expiry bounds what the key of a removed agent can do, so it is waived only if all of these hold: the subscriber's
own direct connection has failed, or it may have none; no other user can write the socket's directory; and the rest of
the credential verifies. The map then never counts as fresh. If the store is confirmed, the library reconnects and
expects a new credential. The issuer's certificate must still be valid. Cost: whoever has both a removed agent's key and
that directory can give a cut-off subscriber a stale map of their choice.

## Test

`test_expired_credential_serves_a_stale_map_only_to_a_cut_off_subscriber` in
`tests/integration/test_delivery_faults.py`.
