# A member voted with another member's certificate

**Found by** a model testing the operator's tools.

**Symptom.** A renewal copied member 4's `identity.pem` to member 2, which loaded it. Its peers took it for member 4, and the
status showed a dead member 4 as a follower.

**Cause.** Peers take a member's id from its certificate, and nothing compared the own certificate with `member_id`.

**Fix.** Every TLS context of a member requires its name, at the start and at each reload. An id in `Hello` would add nothing,
since only the programs that have this check would send it.

**Cost.** None.

**Test.** `test_member_neither_reloads_nor_starts_with_another_members_certificate`.

A model that did not write the change reviewed the case of `test_setup.py` in which a member had a relay's certificate,
with which it can no longer start. `test_peer_port_refuses_a_member_with_a_relays_certificate` is stricter: it keeps the
assertions, covers both directions, and shows that the same proxy restores quorum with the right certificate.
