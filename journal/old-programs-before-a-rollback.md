# Release 0.2 accepts a daemon that serves by peering, and needs `force` during its upgrade

Found by a model that read the manual's admissions. Partly refuted, partly fixed, and otherwise open. Only release 0.2 is affected.

## Old programs that return before `finalize --rollback`

The manual said that nothing then checks for ignored restrictions. Each of the three was tried on the programs of 0.2:

| Restriction | Result of the old program's finalization |
| --- | --- |
| An `enroller` token | Rejected as `invalid_map`, because the role is unknown |
| The relay of a rack | Rejected as `invalid_map`, because its address is in a field that 0.2 lacks |
| A daemon that serves by peering | **Applied.** Barriers then do not wait for its PGs to peer |

A record that 0.2 finds invalid would not be enough, because its gateway answers barriers without any finalization. The only check
that precedes those is the store's format version. The migration from 0.2 therefore leaves a marker, the first boot that serves by
peering adds a second one, and a store with that one has the version 1002, which earlier releases refuse. A rollback checks the
daemons, and deletes both. Clusters that came from 0.3 or 0.4 get no marker.

Cost: from that boot on, the programs of 0.2 start only after `finalize --rollback`. Each write of the store's state has one more lookup.

A member of 0.2 that starts before its store has that boot, or on an empty disk, still follows the log and answers barriers by its
own rule. Members of this release could refuse it as a peer, but that would break the rolling return of the old binaries.

## Guarded commands before the finalization

The module of 0.2 checks no evidence, so a gateway of this release refuses each guarded command until the finalization, also a safe
one. Asking the controller and then submitting without evidence was rejected: two concurrent commands could each count on the
other's daemon. A new leader cannot order them either, because the leader and the other gateways may be of 0.2, and each
member must compute the old module's result. The refusal names the remedy, which is to finalize.

## Barriers of old members

A member of 0.2 answers its own requests, and names the down daemons instead of waiting for them. No later release can change that.

## Tests

`tests/integration/test_upgrade_known_issues.py` needs release 0.2. It passes for the two credentials and the store. The member
that returns before the boot and the unforced replacement are marked as expected to fail.
