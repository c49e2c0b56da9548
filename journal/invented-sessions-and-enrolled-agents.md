# A rack's relay blocked features, and an enroller spoke for running daemons

Status: current. Found by a model reading the journal and the manual.

## Symptom

A session of a client that the map does not list, or has revoked, blocked `feature.require`. An `enroller` token could
add an agent for a host whose daemons connect directly, and that agent may send their notices.

## Cause

Sessions of clients were checked only for their host. The enroller was limited only to hosts without an agent.

## Fix

A session blocks a feature only while the map lists its client or daemon. Adding the first agent of a host on which a
daemon has booted needs the role `admin`.

Two limits remain. A relay can still block a feature by declaring that it lacks it, exactly as an honest old one must;
the refusal names it, and `relay remove` ends it. An enroller can still claim the name of a host before its first daemon
boots. Only a signature of the daemon in each session report would prevent that, and agents of 0.4 send none.

## Test

`test_rack_relay_blocks_a_feature_only_for_its_own_subscribers` and `AnEnrollerCannotAddTheAgentOfABootedDaemon`. Two
earlier limits now have tests too: `test_session_limit_of_a_rack_relay_covers_all_of_its_connections` and
`ClaimsAtMostOneConnectionForEachDaemonOfTheRack`.
