# A quarantined record is not an absent one

Status: current. Corrects the controller's restart in [the quarantine at the decoder](quarantine-at-the-decoder.md).

## Problem

A model testing the quarantine read every caller of `decode_record()`, and asked what each concludes from `nullptr`.

| Caller | What it did | Shown on |
| --- | --- | --- |
| A relay that refuses all clients' records for a minute | Told every client `unauthenticated`, which ends a subscriber | Real programs |
| The gateway, likewise for tokens | Answered 401 | Real programs |
| The controller's cleanup of acting sets | Removed a set that equalled the placement without the daemon | Real programs |
| The controller, after it had read a past epoch with the record | Answered no query until a restart | Real programs |
| Propagation | Dropped the daemon from its count | Real programs |
| A barrier after the record's repair | Did not wait for the process that the record had named | A unit test |
| A relay | Told a relay that the map did not list it; without its own record, admitted hosts of any rack | A unit test |
| The controller's oldest needed epoch | Omitted the pool, so its past epochs could be trimmed | Only the code |

## Options

| Option | Result |
| --- | --- |
| Remember each refusal, and restart the controller after the repair | The previous design. It cannot tell a past epoch from the current one, and misses a repair between two scans |
| Treat the controller as a follower meanwhile | Stops confirmations of alive epochs too, so one record would block all peering |
| Epochs with such a record count as skipped | Chosen. The controller and the barrier already handle skipped epochs, so the restart is deleted |

An admission now asks the decoder's hook, which also knows a quarantine of a whole kind. Calling every record that does not
decode `unavailable` was simpler, but a malformed grant must remain a denial, as a test of the relay's protocol showed.

## Also found

- A verdict did not check that a relay is still listed.
- The library no longer deferred SIGTERM while it indexed its cache without a helper.
- The injected bugs of three roles fired at any decoding, so no test needed those parts of the check of the writes.

## Tried without a find

- The example store serves reads and writes after the credentials of all agents have expired, with no member running.
- Libraries, agents and members of 0.5 beside those of 0.6, across a credential's expiry and during a hold.
- By reading only: the proofs of the high-water mark, the search by time, `final`, and the helper's process handling.

## Wrong guess

A new test of blocked PGs timed out twice, and the new fix was suspected. Its setup raced instead: the controller holds the
boot of a process that has noticed its isolation, and a delay of 1.2 s reproduced that. The setup now boots a new process.

## Not tried

A proxy that repeats the Python client's requests, a fleet at scale, and a full disk beyond the existing tests.
