# A key that was denied during a hold stayed valid

Status: fixed.

## Problem

While the canary held the feed, every relay and agent checked certificates against the last good epoch. A relay with a key whose
denial was acknowledged could still read the map, also from a member's relay, and agents stayed connected to it.

The rule that this broke: a node decides by an unconfirmed epoch only if it cannot learn better from a member.

## Options

| Option | Result |
| --- | --- |
| Add the certificate's key to the [access query](verdict-on-a-withheld-epoch.md) | Covers only new downstreams. It closes no open connection, and a node cannot ask a relay whether that relay is revoked |
| Send the subjects of the withheld revocations down the tree | Chosen. A subject is a name or a hash that is only compared, so no withheld value is decoded |

A subject is removed only by the arrival of its epoch, and not by a later list, because the revoked relay is one of the senders.
A relay that is removed and added again within one hold therefore stays refused until the hold ends.

## Test

`test_a_key_that_is_denied_during_a_hold_is_refused_by_every_relay_and_agent` in `tests/integration/security/test_revocation.py`.
