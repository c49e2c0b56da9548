# Revocation, CA rotation and token scopes

Status: partly superseded by [Two relays in each rack, and the first copy of each epoch](rack-relays.md). Commit: 6e53cd7.

## Problem

Any certificate from the CA was trusted until it expired. A removed member could fetch a snapshot and forward commands
as `@local`, and a removed relay kept reading and serving the map.

## What removal revokes

| Option | Result |
| --- | --- |
| Accept only nodes that are in the map | Rejected. A member that lags would refuse the new member that should bring it up to date, and a subscriber with an old cache would refuse every new node. The runbook starts a relay before `relay add`, and a relay that only feeds agents is never added |
| **A record for each removal** | Old knowledge errs toward accepting, so it cannot cost the quorum. The replica only tests whether a key exists |

The record of a member is installed before its configuration entry is chosen, and that entry may need the member's vote.
Replicas therefore ignore the record while the member is in the configuration or its change is pending. They also use
`removed_member_ids`, which covers the removals of release 0.1.

## What the deny list names

A certificate's fingerprint was the first choice, and is wrong: ECDSA's (r, s) and (r, -s) are both valid, so the holder
of a certificate can make a second one with another fingerprint. The list names the public key, which is what leaked.
An X.509 CRL would need the CA key for each entry, and would expire.

## How an entry gets into the log

| Option | Result |
| --- | --- |
| A command of the module | The module cannot know which keys the members present now, so it cannot protect the quorum. It would also be unavailable until finalization |
| A new kind of command | Old replicas would compute another result, so it would be refused during upgrades |
| **`REPAIR`, limited to these records** | Every release applies it alike. The leader reads the keys from the write set |

Two entries can each keep the quorum and lose it together, and so can an entry and a removal. The leader admits only one
such command at a time.

## CA rotation

The usual three steps (trust both, switch, retire) need all 60,000 clients to have the new file before the switch, and no
operator can verify that. A link certificate removes the ordering. The released CAs have `pathlen:0`, which seemed to
forbid one; but a certificate whose subject equals its issuer does not count toward the path length (RFC 5280), so the
new CA keeps the name of the old one.

Closing the old CA's connections when `ca.pem` changes was rejected: all connections of the leader would close at once
and cause an election. The runbook restarts the members one by one, which transfers leadership.

## The default for orchestrators

Scopes alone would leave the default unsafe. Requiring a scope would break every existing token. An owner per client
protects two unscoped orchestrators from each other. Ownership ends with the owner's token, because replacing a token
under a new name is routine and would otherwise strand its clients. A grant does not claim a client without an owner:
after an upgrade, two cooperating orchestrators would lock each other out of the existing clients.
