# Assignments, attributes, relocation and undo

Status: current. Commit: e91366f.

## Assignments

An assignment is two fields of the client's record, not a record of its own. Relays and agents already authorize a session
again when that key is written, so no index changed, and `authorize_client` now decodes the record once instead of twice.
The price is that every other write must carry it: `client.grant` builds a new record, and would have lifted the fence at
each key rotation. `client.revoke` deletes it, because a record that outlives its client would need its own expiry.

A denied instance gets `blocklisted`, not a new code, so every library treats it as a denial and keeps retrying.

An orchestrator's `force` does not force the feature. Otherwise a tenant's token could disconnect all old subscribers.

## Attributes

All are in the topology section. A section per scope would have made the list two scans for no gain, because placement
needs both sections anyway. A pool's scope is stored by id, so that a rename writes none.

The work limits counted only written bytes, and a deletion writes only its key. Removing daemons with 1 MiB of attributes
each would have kept every previous value in the module's 64 MiB. Replaced bytes now have a limit too.

## Relocation

Placement ranks hosts independently of the failure domain, so going from `host` to `rack` moves only the PGs that violate
it, with no new placement version. Moving a daemon to another host does move its PGs. Pinning them with overrides was
rejected: finding them takes 7.6 million units of fuel on the reference map, more for erasure pools, and the overrides
would stay for ever.

## A daemon's PG count

`/v1/daemons/ID` went from about 1,000 units of fuel to 7.6 million (21 ms on a busy machine). It locates only the PGs that
the placement filter cannot exclude, and those whose override names the daemon or an inactive one. A table of all counts in
the gateway would make repeated reads free, but costs a placement of every PG after each change of the topology, natively.
`count_pgs=false` gives the old cost, and the list has no counts.

## Undo and history

A module command that restores records would need the old values in the command, and would have to repeat every guard.
Instead `clustermapctl` reads the values that the epoch replaced and sends ordinary commands with `if_version`, so roles,
guards and the audit trail apply unchanged.

An epoch has only the net effect of its commands, and a deletion has no version. The tool therefore compares the records
that each command of the epoch can write, and refuses if two overlap. Storing a write set for each command would remove
that refusal, and double the stored history.

The first version renamed a pool back before it restored the pool's overrides, which name it by its current name.

A record's history follows `version` to the command, its epoch and the previous value, so it costs two reads for each
change however old it is. Only a deleted record needs a scan.
