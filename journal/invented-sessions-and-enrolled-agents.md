# A rack's relay blocked features, and an enroller's agent spoke for daemons

Status: current. Found by a model reading the journal and the manual.

## Symptom

An `enroller` token added an agent under a storage host's name, and that agent shut down a daemon that connected directly.
A rack's relay blocked `feature.require` for the whole cluster through its hello, an invented session or a boot notice.

## Cause

A session report held only public fields, so relays took an agent's word for it. Declared features counted from anyone.

## Fix

The agent passes on the hello that each daemon has signed. Its challenge is a hash of its own key, so the signature is
useless to another agent, and libraries since 0.2 need no change. The record of an agent whose key an enroller added has
`needs_session_proofs`, and its relay then verifies that signature.

Agents came with 0.2 and the relays of racks with 0.3, and 0.2 has all three features. A boot notice without one
is therefore dropped if it comes through a rack's relay or an enroller's agent, and a rack's relay refuses a daemon that
really lacks one. A future feature will need a signed declaration, because an honest relay can lack it.

At first their hellos and sessions also counted as having the features. That broke the promise that requiring a feature
fails while a connected subscriber or relay lacks it. They block it again, by name, and `force` disconnects them.

The first attempt ignored only sessions that the map does not list, and refused an enroller once a daemon of the host had
booted. That missed a name that was claimed before the boot, and refused a procedure of 0.4's manual. It is removed.

Cost: one signature check for each attachment of such a daemon. An enrolled agent of 0.4 is refused on a host with daemons,
whose subscribers then connect directly.

## Open: an agent from before the finalization

It keeps its authority until an admin repeats its `agent.add` with `needs_session_proofs`. No program of 0.5 can do that safely.
Take one run in which an enroller adds a key for a storage host and the host's real agent of 0.4 uses it, and one in which the
enroller keeps that key and sends the same bytes. The records, the audit trail and all messages are equal, because an agent of 0.4
passes on nothing that a daemon has signed. Agents are upgraded after the finalization, so the first must be served, and thus the
second is. Only the operator knows when the first kind is gone.

| Option | Why not |
| --- | --- |
| The finalization restricts all agents, or those that the audit trail attributes to an enroller | It disconnects the real agents of 0.4. The module of 0.4 also writes the same record for an admin, and the trail is trimmed |
| Restrict an agent once it has sent a proof | A forger never sends one |
| A daemon's boot demands proofs | A forger boots the daemon's id without that demand. If the demand persisted, no agent could be rolled back |

## Test

`tests/integration/test_restricted_authority.py`, and `AnAgentNeedsSessionProofsWhileItHasTheKeyThatAnEnrollerAdded`. Two
earlier limits have tests too: `test_session_limit_of_a_rack_relay_covers_all_of_its_connections` and
`ClaimsAtMostOneConnectionForEachDaemonOfTheRack`.
An agent from before the finalization is an expected failure in `tests/integration/test_previous_release_known_issues.py`.
