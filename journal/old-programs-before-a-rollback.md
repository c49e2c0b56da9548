# Release 0.2 accepts a daemon that serves by peering, and needs `force` during its upgrade

Found by a model that read the manual's admissions. Partly refuted, and otherwise open. Only release 0.2 is affected: 0.3, 0.4 and
this release share one record format, so a rollback between them has no restriction to check.

## Old programs that return before `finalize --rollback`

The manual said that nothing then checks for ignored restrictions. Each of the three was tried on the programs of 0.2:

| Restriction | Result of the old program's finalization |
| --- | --- |
| An `enroller` token | Rejected as `invalid_map`, because the role is unknown |
| The relay of a rack | Rejected as `invalid_map`, because its address is in a field that 0.2 lacks |
| A daemon that serves by peering | **Applied.** Barriers then do not wait for its PGs to peer |

Only released code runs at that moment, so this release could only store such a daemon in a record that 0.2 finds invalid. Every
subscriber since 0.2 reads that record, and a rollback to 0.3 or 0.4 must accept it. That was not attempted.

## Guarded commands before the finalization

The module of 0.2 checks no evidence, so a gateway of this release refuses each guarded command until the finalization, also a safe
one. Asking the controller and then submitting without evidence was rejected: two concurrent commands could each count on the
other's daemon. The refusal names the remedy, which is to finalize.

## Barriers of old members

A member of 0.2 answers its own requests, and names the down daemons instead of waiting for them. No later release can change that.

## Tests

`tests/integration/test_upgrade_known_issues.py` needs release 0.2. It passes for the two credentials. The daemon and the unforced
replacement are marked as expected to fail.
